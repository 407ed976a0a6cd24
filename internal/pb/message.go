package pb

// Message is a protobuf message with generated marshaling code.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	// UnmarshalVTUnsafe makes the message's strings and bytes alias its argument.
	UnmarshalVTUnsafe([]byte) error
	UnmarshalVT([]byte) error
}
