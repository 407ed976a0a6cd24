package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/series"
)

// This file serves the form that attemptHeader has in release 0.4.0, as a producer with one request. Its number is the start time.

const (
	stampFormat = "%x-%x-%x"
	// placeholderStamp is valid for a gateway of 0.4.0 too. A client assumes that an attempt without a stamp stores nothing.
	placeholderStamp = "0-0-0"
)

// remainder is the parameter ranges, which a client copies from a reply to its later attempts.
type remainder struct {
	// Ranges is a bitmap. Only a gateway of 0.4.0 clears bits, and its StartTime then applies only to the other ranges.
	Ranges      [2048]byte
	StartTime   uint64
	MayBeStored bool
}

var allRanges = [2048]byte(bytes.Repeat([]byte{0xff}, 2048))

func formatRemainder(startTime uint64, mayBeStored bool) string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, &remainder{allRanges, startTime, mayBeStored}) // Its type has a fixed size.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func parseRemainder(text string) (*remainder, error) {
	parsed := new(remainder)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(encoded, binary.LittleEndian, parsed)
	}
	if err != nil || len(encoded) != binary.Size(parsed) || parsed.StartTime > math.MaxInt64 {
		return nil, fmt.Errorf("ranges=%.64q, expected the value of a reply", text)
	}
	return parsed, nil
}

type releasedAttempt struct {
	requestid.Request
	hasStamp bool
	// isFirst means that no earlier attempt has stored or will store anything, so the start time may still change.
	isFirst bool
	// isCorrected means that a reply has supplied a start time. A proxy that buffers a slow upload delays each attempt, so one may then lag.
	isCorrected bool
}

func serveReleasedAttempt(handler handlerFunc, response timedResponse, request *http.Request, parameters url.Values) error {
	attempt, err := parseAttempt(parameters)
	if err != nil {
		return describeHeaderError(err)
	}
	if next := attempt.listCorrections(response.getClusterTime()); len(next) > 0 {
		discardBody(response, request)
		writeAttemptRefusal(response, series.Errorf(series.CodeUnavailable,
			"repeat the request with the parameters of the header %s, and a start_time from the header %s", attemptHeader, timeHeader), next)
		return nil
	}
	err = handler(response, request.WithContext(requestid.WithRequest(request.Context(), attempt.Request)))
	refused, isRefused := errors.AsType[*requestid.AttemptRefusedError](err)
	if !isRefused {
		return err
	}
	failure := *series.AsError(err)
	failure.MayBeStored = true // The client must keep its start time.
	writeAttemptRefusal(response, &failure, url.Values{
		"number": {strconv.FormatUint(refused.MinAttemptNumber, 10)}, "ranges": {formatRemainder(attempt.Number, true)},
	})
	return nil
}

// listCorrections returns the parameters that the client must change before anything is stored.
func (a *releasedAttempt) listCorrections(now time.Time) url.Values {
	next := url.Values{}
	if !a.hasStamp {
		next.Set("stamp", placeholderStamp)
	}
	if lead := measureLead(a.Number, now); a.isFirst && (lead > maxNumberLead || (lead < -maxFirstNumberLag && !a.isCorrected)) {
		next.Set("ranges", formatRemainder(uint64(now.UnixNano()), false))
	}
	return next
}

func writeAttemptRefusal(response http.ResponseWriter, cause error, parameters url.Values) {
	response.Header().Set(attemptHeader, parameters.Encode())
	httpreply.WriteJSON(response, http.StatusPreconditionFailed, httpreply.NewErrorDocument(cause))
}

func parseAttempt(parameters url.Values) (*releasedAttempt, error) {
	producer, producerError := parseUnsigned(parameters, "request", 64)
	number, numberError := parseUnsigned(parameters, "number", 64)
	isRetry, retryError := strconv.ParseBool(parameters.Get("retry"))
	if retryError != nil {
		retryError = fmt.Errorf("retry: %w", retryError)
	}
	names := []string{"request", "number", "retry", "stamp", "ranges", "start_time"}
	err := errors.Join(export.CheckParameters(parameters, names), producerError, numberError, retryError)
	if err != nil {
		return nil, err
	}
	stamp := parameters.Get("stamp")
	if _, err := fmt.Sscanf(stamp, stampFormat, new(uint64), new(uint64), new(int64)); err != nil && stamp != "" {
		return nil, fmt.Errorf("stamp=%.64q, expected the value of a reply", stamp)
	}
	attempt := &releasedAttempt{
		Request:  requestid.Request{Producer: producer, Attempt: &requestid.Attempt{Number: number, IsRetry: isRetry}},
		hasStamp: stamp != "", isFirst: !isRetry,
	}
	if parameters.Get("start_time") != "" {
		if attempt.Number, err = parseUnsigned(parameters, "start_time", 63); err != nil {
			return nil, err
		}
	}
	if text := parameters.Get("ranges"); text != "" {
		previous, err := parseRemainder(text)
		if err != nil {
			return nil, err
		}
		isComplete := previous.Ranges == allRanges
		if attempt.isFirst = attempt.isFirst && isComplete && !previous.MayBeStored; isComplete {
			attempt.Number, attempt.isCorrected = max(attempt.Number, previous.StartTime), true
		}
	}
	return attempt, nil
}
