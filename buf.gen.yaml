version: v2
inputs:
  - directory: proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/phasordb/phasordb
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=github.com/phasordb/phasordb,simple

  # vtprotobuf generates code only for the types below and the types of their fields.
  # All other messages use the standard runtime, through internal/pb/message.go.

  # Decoders that alias their input, for the write path, for replay and for the scan of a replica's log.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: internal/pb/.vtproto/alias
    opt: module=github.com/phasordb/phasordb/internal/pb,features=unmarshal_unsafe
    types:
      - phasordb.v1.WriteRequest
      - phasordb.v1.WriteResponse
      - phasordb.v1.ChannelBatch
      - phasordb.v1.AppendRequest
      - phasordb.v1.AppendResponse
      - phasordb.v1.LoopProbe
      - phasordb.v1.RecordBody
      - phasordb.v1.RangeBlock
      - phasordb.v1.ReplicationEntry
  # Decoders that copy their input, for queries, subscriptions, replay, repair and the records of the config store.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: internal/pb/.vtproto/decode
    opt: module=github.com/phasordb/phasordb/internal/pb,features=unmarshal
    types:
      - phasordb.v1.QueryRequest
      - phasordb.v1.QueryResponse
      - phasordb.v1.ListStreamsRequest
      - phasordb.v1.ListStreamsResponse
      - phasordb.v1.SubscribeResponse
      - phasordb.v1.ReadSliceResponse
      - phasordb.v1.ReplicationEntry
      - phasordb.v1.WatchWritersResponse
      - phasordb.v1.SegmentIndex
      - phasordb.v1.ClusterConfig
      - phasordb.v1.SettingsRecord
      - phasordb.v1.StoreListRecord
      - phasordb.v1.TokenListRecord
      - phasordb.v1.QuarantineRecord
      - phasordb.v1.SnapshotRecord
      - phasordb.v1.RangeRecord
      - phasordb.v1.RangeList
      - phasordb.v1.JournalRecord
      - phasordb.v1.ReplicaRecord
      - phasordb.v1.CandidateRecord
  # Encoders for both lists. Transactions compare the bytes of the config store's records,
  # and the standard runtime does not promise the same bytes in every version.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: internal/pb/.vtproto/encode
    opt: module=github.com/phasordb/phasordb/internal/pb,features=marshal+size
    types:
      - phasordb.v1.WriteRequest
      - phasordb.v1.WriteResponse
      - phasordb.v1.ChannelBatch
      - phasordb.v1.AppendRequest
      - phasordb.v1.AppendResponse
      - phasordb.v1.LoopProbe
      - phasordb.v1.RecordBody
      - phasordb.v1.RangeBlock
      - phasordb.v1.QueryRequest
      - phasordb.v1.QueryResponse
      - phasordb.v1.ListStreamsRequest
      - phasordb.v1.ListStreamsResponse
      - phasordb.v1.SubscribeResponse
      - phasordb.v1.ReadSliceResponse
      - phasordb.v1.ReplicationEntry
      - phasordb.v1.WatchWritersResponse
      - phasordb.v1.SegmentIndex
      - phasordb.v1.ClusterConfig
      - phasordb.v1.SettingsRecord
      - phasordb.v1.StoreListRecord
      - phasordb.v1.TokenListRecord
      - phasordb.v1.QuarantineRecord
      - phasordb.v1.SnapshotRecord
      - phasordb.v1.RangeRecord
      - phasordb.v1.RangeList
      - phasordb.v1.JournalRecord
      - phasordb.v1.ReplicaRecord
      - phasordb.v1.CandidateRecord
