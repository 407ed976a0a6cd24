package pb

// These accessors avoid ProtoReflect, which would move each decoded record to the heap.

// GetUnknownFields returns the encoding of the fields that config.proto does not define.
func (m *ClusterConfig) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *SettingsRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *RangeRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *Slice) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *JournalRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *ReplicaRecord) GetUnknownFields() string { return string(m.unknownFields) }

// SetUnknownFields takes a result of GetUnknownFields. A message that is not nested
// needs no such method, because the fields can be appended to its encoding.
func (m *Slice) SetUnknownFields(fields string) { m.unknownFields = []byte(fields) }

// GetUnknownFields returns the encoded fields that this program does not define.
func (m *QuarantineRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *SnapshotRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *StoreListRecord) GetUnknownFields() string { return string(m.unknownFields) }

// GetUnknownFields is as for ClusterConfig.
func (m *TokenListRecord) GetUnknownFields() string { return string(m.unknownFields) }
