package model

import (
	"errors"
	"strings"
	"testing"
)

// Each history is a list of steps. "a1" and "b2" submit the values 1 and 2 from the producers a and b, at the
// times 0 and 1, and "a0" deletes those. "+1", "?1" and "-1" complete the write of the value 1 as acknowledged,
// as possibly stored, and as not stored. "(" begins a read, and "12)" ends it with the values 1 and 2.
func TestHistoryIsRejectedExactlyIfItBreaksAPromise(t *testing.T) {
	for history, isPermitted := range map[string]bool{
		"a1 ( +1 00)":             true,
		"a1 +1 ( 00)":             false,
		"a1 ( 11) ( 00)":          false,
		"a1 ( 10)":                false,
		"( 11)":                   false,
		"a1 ?1 ( 00) ( 11)":       true,
		"a1 -1 ( 11)":             false,
		"a1 ( 11) -1":             false,
		"a1 a2 ( 22) ( 11)":       true,
		"a1 a2 +1 +2 ( 11)":       false,
		"a1 ?1 a2 +2 ( 11)":       false,
		"a1 b2 +2 +1 ( 11)":       true,
		"a1 +1 b2 +2 ( 11)":       false,
		"a1 +1 b2 ( 21)":          false,
		"a1 +1 b0 ( 11) ( 00)":    true,
		"a1 +1 b0 +0 ( 11)":       false,
		"a0 +0 b1 +1 ( 11) ( 00)": false,
	} {
		if err := replayHistory(history); (err == nil) != isPermitted {
			t.Errorf("history %q has the error %v, expected isPermitted=%t", history, err, isPermitted)
		}
	}
}

func replayHistory(history string) (err error) {
	stream, writes := NewStream(), map[byte]*Write{}
	outcomes := map[byte]Outcome{'+': Acknowledged, '?': MayBeStored, '-': NotStored}
	var readStart Moment
	for step := range strings.FieldsSeq(history) {
		switch step[0] {
		case 'a', 'b':
			writes[step[1]] = stream.SubmitWrite(int(step[0]), Mutation{Times: 0b11, Value: uint32(step[1] - '0')})
		case '+', '?', '-':
			err = errors.Join(err, stream.CompleteWrite(writes[step[1]], outcomes[step[0]]))
		case '(':
			readStart = stream.BeginRead()
		default:
			err = errors.Join(err, stream.CompleteRead(readStart, Content{uint32(step[0] - '0'), uint32(step[1] - '0')}))
		}
	}
	return err
}
