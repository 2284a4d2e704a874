package io.intervalkv.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.intervalkv.gateway.health.HealthCheckRequest;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.ReadChangesRequest;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * A request as it has arrived. An empty key takes 2 bytes here and about 50 once it is parsed, so a
 * request stays encoded while it waits, and its fields are counted before it is parsed. The methods
 * throw for a malformed request, and for one with too many fields.
 */
record EncodedRequest(ByteString bytes) {
  static final MethodDescriptor.Marshaller<EncodedRequest> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(EncodedRequest request) {
          return request.bytes.newInput();
        }

        @Override
        public EncodedRequest parse(InputStream stream) {
          try {
            // The streams of gRPC know their length, and readAllBytes would copy twice.
            byte[] bytes = new byte[stream.available()];
            int length = stream.readNBytes(bytes, 0, bytes.length);
            return new EncodedRequest(
                UnsafeByteOperations.unsafeWrap(bytes, 0, length)
                    .concat(ByteString.readFrom(stream)));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        }
      };

  /** A write and a read of one key take at most 13 fields. */
  private static final int MAX_FIELD_COUNT = 32 * Limits.MAX_TRANSACTION_KEY_COUNT;

  /** The fields of a message that are messages too, by their number in {@code gateway.proto}. */
  private record Schema(Map<Integer, Schema> messageFields) {
    static final Schema FLAT = new Schema(Map.of());
    static final Schema OPTIONS =
        new Schema(Map.of(TransactionOptions.IDEMPOTENCY_KEY_FIELD_NUMBER, FLAT));
    static final Schema TRANSACT =
        new Schema(
            Map.of(
                TransactRequest.OPTIONS_FIELD_NUMBER,
                OPTIONS,
                TransactRequest.WRITES_FIELD_NUMBER,
                new Schema(
                    Map.of(
                        Write.KEY_FIELD_NUMBER,
                        FLAT,
                        Write.ADD_FIELD_NUMBER,
                        FLAT,
                        Write.DELETE_FIELD_NUMBER,
                        FLAT)),
                TransactRequest.READ_FIELD_NUMBER,
                new Schema(
                    Map.of(Read.KEYS_FIELD_NUMBER, FLAT, Read.UPDATE_KEYS_FIELD_NUMBER, FLAT)),
                TransactRequest.SCAN_FIELD_NUMBER,
                new Schema(Map.of(Scan.PARTITION_FIELD_NUMBER, FLAT)),
                TransactRequest.COMMIT_FIELD_NUMBER,
                FLAT,
                TransactRequest.ROLLBACK_FIELD_NUMBER,
                FLAT));
  }

  /**
   * @param fieldCount of all nested messages, each of which is an object or a reference
   */
  record Parsed<T>(T message, int fieldCount) {}

  Parsed<TransactRequest> parseTransact() {
    return parseMessage(TransactRequest.parser(), Schema.TRANSACT);
  }

  /** Parses only the options of a {@code TransactRequest}, up to its first malformed field. */
  TransactionOptions extractOptions() {
    TransactionOptions.Builder options = TransactionOptions.newBuilder();
    try {
      CodedInputStream input = bytes.newCodedInput();
      int fieldCount = 0;
      for (int tag; (tag = input.readTag()) != 0; ) {
        if (WireFormat.getTagFieldNumber(tag) == TransactRequest.OPTIONS_FIELD_NUMBER
            && fieldCount < MAX_FIELD_COUNT) {
          ByteString field = input.readBytes();
          fieldCount = countFields(field.newCodedInput(), Schema.OPTIONS, fieldCount + 1);
          options.mergeFrom(TransactionOptions.parseFrom(field));
        } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP
            || !input.skipField(tag)) {
          break;
        }
      }
      return options.build();
    } catch (IOException | RequestException invalidField) {
      return options.build();
    }
  }

  GetOutcomeRequest parseOutcomeQuery() {
    return parseMessage(GetOutcomeRequest.parser(), Schema.FLAT).message();
  }

  HealthCheckRequest parseHealthQuery() {
    return parseMessage(HealthCheckRequest.parser(), Schema.FLAT).message();
  }

  ReadChangesRequest parseChangesQuery() {
    return parseMessage(ReadChangesRequest.parser(), Schema.FLAT).message();
  }

  private <T> Parsed<T> parseMessage(Parser<T> parser, Schema schema) {
    try {
      int fieldCount = countFields(bytes.newCodedInput(), schema, 0);
      CodedInputStream input = bytes.newCodedInput();
      input.enableAliasing(true);
      return new Parsed<>(parser.parseFrom(input), fieldCount);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "the request is not a message of gateway.proto: " + exception.getMessage(), exception);
    }
  }

  /** Returns {@code initialCount} plus the count of the remaining fields of {@code input}. */
  private static int countFields(CodedInputStream input, Schema schema, int initialCount)
      throws IOException {
    int fieldCount = initialCount;
    for (int tag; (tag = input.readTag()) != 0; ) {
      if (++fieldCount > MAX_FIELD_COUNT) {
        throw new RequestException(
            Code.LIMIT_EXCEEDED,
            "the request has more than %d fields; a transaction has at most %d keys"
                .formatted(MAX_FIELD_COUNT, Limits.MAX_TRANSACTION_KEY_COUNT));
      }
      int wireType = WireFormat.getTagWireType(tag);
      Schema nestedSchema = schema.messageFields().get(WireFormat.getTagFieldNumber(tag));
      if (nestedSchema != null && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount = countFields(input, nestedSchema, fieldCount);
        input.popLimit(outerLimit);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP || !input.skipField(tag)) {
        throw new IOException("it has a group");
      }
    }
    return fieldCount;
  }
}
