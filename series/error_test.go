package series

import (
	"context"
	"errors"
	"io"
	"testing"
)

func TestErrorWrapsItsCauses(t *testing.T) {
	for expected, err := range map[string]error{
		"invalid: read: EOF":              Errorf(CodeInvalid, "read: %w", io.EOF),
		"invalid: context canceled: EOF":  Errorf(CodeInvalid, "%w: %w", context.Canceled, io.EOF),
		"unavailable: EOF":                AsError(io.EOF),
		"unavailable: query range 3: EOF": AsError(io.EOF).WithPrefix("query range %d", 3),
	} {
		if err.Error() != expected || !errors.Is(err, io.EOF) {
			t.Errorf("the error is %#v, expected %q with the cause io.EOF", err, expected)
		}
	}
}
