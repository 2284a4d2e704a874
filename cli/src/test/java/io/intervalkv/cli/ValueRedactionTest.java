package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.CounterAdd;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A record's generated {@code toString} prints numbers and objects, but no array's content. */
class ValueRedactionTest {
  private static final long COUNTER_VALUE = 987_654_321_987L;

  @Test
  void printsNoValueComponentOfAnyRecord() throws ReflectiveOperationException {
    List<Class<?>> types =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages(
                    Stream.of("protocol", "client", "storage", "server", "gateway", "backup")
                        .map(module -> "io.intervalkv." + module)
                        .toList())
                .stream()
                .filter(JavaClass::isRecord)
                .<Class<?>>map(JavaClass::reflect)
                .filter(
                    type ->
                        Arrays.stream(type.getRecordComponents())
                            .anyMatch(ValueRedactionTest::isPrintableValue))
                .toList();
    assertThat(types).contains(Value.Counter.class, CounterAdd.class);
    for (Class<?> type : types) {
      assertThat(createRecord(type).toString()).doesNotContain(Long.toString(COUNTER_VALUE));
    }
  }

  private static boolean isPrintableValue(RecordComponent component) {
    return component.getName().matches("value|delta|\\w+Value")
        && (component.getType() == long.class || component.getType() == Object.class);
  }

  private static Object createRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(
        Arrays.stream(components).map(ValueRedactionTest::createArgument).toArray());
  }

  private static Object createArgument(RecordComponent component) {
    return isPrintableValue(component)
        ? (Object) COUNTER_VALUE
        : java.lang.reflect.Array.get(
            java.lang.reflect.Array.newInstance(component.getType(), 1), 0);
  }
}
