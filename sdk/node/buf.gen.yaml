version: v2
inputs:
  - proto_file: gateway.proto
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - env=node
      - forceLong=bigint
      - useOptionals=all
      - outputServices=false
      - outputJsonMethods=false
      - outputPartialMethods=false
