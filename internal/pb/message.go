package pb

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Message is any protobuf message. The functions of this file use its vtprotobuf
// code if buf.gen.yaml lists its type, and the standard runtime otherwise.
type Message = proto.Message

type generatedEncoder interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Size returns the length of the encoding of message.
func Size(message Message) int {
	if generated, ok := message.(generatedEncoder); ok {
		return generated.SizeVT()
	}
	return proto.Size(message)
}

// Marshal returns the encoding of message.
func Marshal(message Message) []byte {
	encoded := make([]byte, Size(message))
	MarshalInto(encoded, message)
	return encoded
}

// MarshalInto encodes message into buffer, whose length must be Size(message).
func MarshalInto(buffer []byte, message Message) {
	if generated, ok := message.(generatedEncoder); ok {
		_, _ = generated.MarshalToSizedBufferVT(buffer) // The generated code has no failure path.
		return
	}
	options := proto.MarshalOptions{Deterministic: true}
	if _, err := options.MarshalAppend(buffer[:0], message); err != nil {
		// The only failure in proto3 is invalid UTF-8. An error text can contain
		// any bytes, and must not keep a status from being reported.
		_, _ = options.MarshalAppend(buffer[:0], cloneWithValidStrings(message))
	}
}

// Unmarshal decodes encoded into message, which must be empty.
func Unmarshal(encoded []byte, message Message) error {
	if generated, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return generated.UnmarshalVT(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

// UnmarshalAliasing is like Unmarshal, but the strings and bytes of message may alias encoded.
func UnmarshalAliasing(encoded []byte, message Message) error {
	if generated, ok := message.(interface{ UnmarshalVTUnsafe([]byte) error }); ok {
		return generated.UnmarshalVTUnsafe(encoded)
	}
	return Unmarshal(encoded, message)
}

// cloneWithValidStrings applies replaceInvalidBytes to each string value of a copy of message.
func cloneWithValidStrings(message Message) Message {
	cloned := proto.Clone(message)
	_ = protorange.Range(cloned.ProtoReflect(), func(path protopath.Values) error { // The callback never fails.
		last := path.Index(-1)
		text, isString := last.Value.Interface().(string)
		if !isString {
			return nil
		}
		valid := protoreflect.ValueOfString(replaceInvalidBytes(text))
		parent := path.Index(-2).Value
		switch last.Step.Kind() {
		case protopath.FieldAccessStep:
			parent.Message().Set(last.Step.FieldDescriptor(), valid)
		case protopath.ListIndexStep:
			parent.List().Set(last.Step.ListIndex(), valid)
		case protopath.MapIndexStep:
			parent.Map().Set(last.Step.MapIndex(), valid)
		}
		return nil
	})
	return cloned
}

// replaceInvalidBytes replaces each byte of text that is not valid UTF-8 by "?", which keeps the length.
func replaceInvalidBytes(text string) string {
	valid := []byte(text)
	for offset, character := range text {
		if !strings.HasPrefix(text[offset:], string(character)) {
			valid[offset] = '?'
		}
	}
	return string(valid)
}
