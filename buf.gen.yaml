version: v2
inputs:
  - directory: proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/phasordb/phasordb
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: module=github.com/phasordb/phasordb,features=marshal+unmarshal+unmarshal_unsafe+size
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=github.com/phasordb/phasordb,simple
