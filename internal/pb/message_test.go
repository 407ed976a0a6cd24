package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestInvalidUTF8DoesNotFailAMessage(t *testing.T) {
	createMessages := func(text string) []Message {
		damage := &Damage{Message: text, Stream: &Stream{Tags: map[string]string{"unit": text}}}
		return []Message{
			&NodeStatus{FlushError: text, WriteStallMs: 7},
			&RelocateRequest{Objects: []string{"a", text}},
			&VerifyRangeResponse{Damages: []*Damage{damage}},
		}
	}
	expected := createMessages("é??\uFFFD?")
	for index, message := range createMessages("é\xff\xfe\uFFFD\xc3") {
		actual := message.ProtoReflect().New().Interface()
		require.NoError(t, Unmarshal(Marshal(message), actual))
		require.True(t, proto.Equal(expected[index], actual), "actual=%v", actual)
	}
}

func TestOnlyUnmarshalAliasingSharesItsInput(t *testing.T) {
	payload := []byte{1}
	for _, message := range []Message{
		&WriteRequest{Mutations: []*Mutation{{Points: payload}}},
		&RecordBody{Mutations: []*Mutation{{Points: payload}}},
		&AppendRequest{Record: &Record{Body: payload}},
		&RangeBlock{Deltas: [][]byte{payload}},
	} {
		encoded := Marshal(message)
		copied := message.ProtoReflect().New().Interface()
		aliased := message.ProtoReflect().New().Interface()
		require.NoError(t, Unmarshal(encoded, copied))
		require.NoError(t, UnmarshalAliasing(encoded, aliased))
		encoded[len(encoded)-1]++
		require.Equal(t, Marshal(message), Marshal(copied), "%T", message)
		require.Equal(t, encoded, Marshal(aliased), "%T", message)
	}
}
