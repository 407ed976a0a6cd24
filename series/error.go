package series

import (
	"errors"
	"fmt"
)

// Code classifies an Error. Its value appears in HTTP replies and in the
// native protocol.
type Code string

// The error codes.
const (
	CodeInvalid      Code = "invalid"      // The request is malformed.
	CodeTooLarge     Code = "too_large"    // The request exceeds a documented limit.
	CodeNotFound     Code = "not_found"    // The stream, the point or the snapshot does not exist.
	CodeExists       Code = "exists"       // The name of a new snapshot is in use.
	CodeUnauthorized Code = "unauthorized" // The token is missing or unknown.
	CodeForbidden    Code = "forbidden"    // The token lacks the required scope.
	CodeNotOwner     Code = "not_owner"    // The node does not serve the range at the expected epoch.
	CodeJournalFull  Code = "journal_full" // The journal quota is exhausted.
	CodeOverloaded   Code = "overloaded"   // A memory or concurrency limit is reached.
	CodeUnavailable  Code = "unavailable"  // A required server did not answer.
	CodeDataLoss     Code = "data_loss"    // Stored data is missing or fails its checksum.
	CodeClosed       Code = "closed"       // The Go client's Writer or Client is closed. No server replies with it.
)

// Error is the error type of every PhasorDB operation.
type Error struct {
	Code    Code
	Message string
	// MayBeStored is true if all or part of the failed write may have been
	// stored. If it is false, the write is known not to be stored.
	MayBeStored bool

	cause error
}

// Errorf returns an *Error for an operation that stored nothing. Like
// fmt.Errorf, it wraps the operands of %w.
func Errorf(code Code, format string, arguments ...any) *Error {
	formatted := fmt.Errorf(format, arguments...)
	cause := errors.Unwrap(formatted)
	if _, hasSeveralCauses := formatted.(interface{ Unwrap() []error }); hasSeveralCauses {
		cause = formatted
	}
	return &Error{Code: code, Message: formatted.Error(), cause: cause}
}

// AsError returns the *Error in the chain of err. Any other non-nil error
// becomes the cause of one with CodeUnavailable.
func AsError(err error) *Error {
	if typed, ok := errors.AsType[*Error](err); ok || err == nil {
		return typed
	}
	return &Error{Code: CodeUnavailable, Message: err.Error(), cause: err}
}

// HasCode reports whether the chain of err contains an *Error with code.
func HasCode(err error, code Code) bool {
	typed, ok := errors.AsType[*Error](err)
	return ok && typed.Code == code
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Unwrap returns the cause, such as context.Canceled, or nil. A cause is not sent over the network.
func (e *Error) Unwrap() error { return e.cause }

// WithPrefix returns a copy of e whose message starts with the formatted text and a colon.
func (e *Error) WithPrefix(format string, arguments ...any) *Error {
	prefixed := *e
	prefixed.Message = fmt.Sprintf(format, arguments...) + ": " + e.Message
	return &prefixed
}

// Retryable reports whether the same request can succeed later.
func (e *Error) Retryable() bool {
	switch e.Code {
	case CodeNotOwner, CodeJournalFull, CodeOverloaded, CodeUnavailable:
		return true
	default:
		return false
	}
}
