package io.intervalkv.bench.cluster;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/** A Java agent that subtracts a constant from the wall clock of a node's event loops. */
public final class ClockSkewAgent {
  private static final String LOOP_CLASS = "io/intervalkv/transport/netty/NettyEventLoop";

  private ClockSkewAgent() {}

  public static void premain(String lagMicrosText, Instrumentation instrumentation) {
    long lagMicros = Long.parseLong(lagMicrosText);
    instrumentation.addTransformer(
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader,
              @Nullable String className,
              Class<?> redefinedClass,
              ProtectionDomain domain,
              byte[] bytes) {
            return LOOP_CLASS.equals(className) ? transformClass(bytes, lagMicros) : null;
          }
        });
  }

  private static byte[] transformClass(byte[] bytes, long lagMicros) {
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("getWallClockMicros"),
            (builder, element) -> {
              if (element instanceof ReturnInstruction) {
                builder.loadConstant(lagMicros).lsub();
              }
              builder.with(element);
            }));
  }
}
