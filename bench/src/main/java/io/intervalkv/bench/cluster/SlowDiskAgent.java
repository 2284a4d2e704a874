package io.intervalkv.bench.cluster;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays each {@code FileChannel.force} of a node's storage code by the
 * milliseconds in a control file. It slows the write-ahead logs, but not the native I/O of RocksDB.
 */
public final class SlowDiskAgent {
  private static final String FILE_PACKAGE = "io/intervalkv/storage/file/local/";

  private static volatile @Nullable Path controlFile;

  private SlowDiskAgent() {}

  public static void premain(String controlFileName, Instrumentation instrumentation) {
    controlFile = Path.of(controlFileName);
    instrumentation.addTransformer(
        new ClassFileTransformer() {
          @Override
          public byte @Nullable [] transform(
              ClassLoader loader,
              @Nullable String className,
              Class<?> redefinedClass,
              ProtectionDomain domain,
              byte[] bytes) {
            return className != null && className.startsWith(FILE_PACKAGE)
                ? transformClass(loader, bytes)
                : null;
          }
        });
  }

  /** Called by the transformed code. An absent control file means no delay. */
  public static void delaySync() throws IOException {
    try {
      Thread.sleep(Long.parseLong(Files.readString(Objects.requireNonNull(controlFile))));
    } catch (NoSuchFileException ignored) {
      // The disk is healthy.
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private static byte[] transformClass(ClassLoader loader, byte[] bytes) {
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver()
                    .orElse(ClassHierarchyResolver.ofResourceParsing(loader))));
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(SlowDiskAgent::transformInstruction));
  }

  private static void transformInstruction(CodeBuilder builder, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.owner().asInternalName().equals("java/nio/channels/FileChannel")
        && call.name().equalsString("force")) {
      builder.invokestatic(
          ClassDesc.of(SlowDiskAgent.class.getName()), "delaySync", ConstantDescs.MTD_void);
    }
    builder.with(element);
  }
}
