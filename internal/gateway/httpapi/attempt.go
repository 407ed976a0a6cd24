package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/fencing"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

const (
	// attemptHeader has the form of a URL query. docs/http-api.md describes its parameters.
	attemptHeader = "Phasordb-Attempt"
	stampFormat   = "%x-%x-%x"
	// timeHeader has the node's Unix time in nanoseconds, from which a client derives the parameter start_time.
	timeHeader = "Phasordb-Time"
	// A start_time that is further ahead would make the owners evict the marks of later requests.
	maxStartTimeLead = 5 * time.Second
)

// timedResponse sets timeHeader when the reply is sent.
type timedResponse struct{ http.ResponseWriter }

func (r timedResponse) WriteHeader(status int) {
	r.Header().Set(timeHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
	r.ResponseWriter.WriteHeader(status)
}

func (r timedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// fenceAttempts passes the attempt of a request to the owners. handler must return
// fencing.ErrAttemptRefused only after all of its mutations are durable or refused.
func (a *api) fenceAttempts(handler handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		header := request.Header.Get(attemptHeader)
		if header == "" {
			return handler(response, request)
		}
		response = timedResponse{response}
		attempt, err := parseAttempt(header)
		if err != nil {
			return series.Errorf(series.CodeInvalid, "parse the header %s: %v", attemptHeader, err)
		}
		// The owners would refuse it, which delays the other requests of the Writer by a round trip.
		if stamp := a.newestStamp.Load(); attempt.Message.Stamp == nil && stamp != nil {
			discardBody(response, request)
			writeAttemptRefusal(response, fencing.ErrAttemptRefused, url.Values{"stamp": {formatStamp(stamp)}})
			return nil
		}
		if lead := time.Until(time.Unix(0, int64(attempt.StartTime))); lead > maxStartTimeLead && !attempt.Message.IsRetry && attempt.Ranges == nil {
			discardBody(response, request)
			cause := series.Errorf(series.CodeUnavailable, "start_time is %v ahead of the header %s, so repeat the request with a new one", lead, timeHeader)
			writeAttemptRefusal(response, cause, url.Values{"number": {strconv.FormatUint(attempt.Message.Number, 10)}})
			return nil
		}
		err = handler(response, request.WithContext(fencing.WithAttempt(request.Context(), attempt)))
		if !errors.Is(err, fencing.ErrAttemptRefused) {
			return err
		}
		// A lost race stores an older stamp, which costs only another refusal.
		a.newestStamp.Store(fencing.SelectNewerStamp(a.newestStamp.Load(), attempt.NextStamp))
		writeAttemptRefusal(response, err, url.Values{
			"stamp": {formatStamp(attempt.NextStamp)}, "ranges": {attempt.GetRemainder().Encode()},
			"number": {strconv.FormatUint(attempt.MinNumber, 10)},
		})
		return nil
	}
}

// discardBody precedes an early reply, because many clients read no reply until they have sent the body.
func discardBody(response http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(receiveTimeout))
	_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes+1)
}

func writeAttemptRefusal(response http.ResponseWriter, cause error, parameters url.Values) {
	response.Header().Set(attemptHeader, parameters.Encode())
	httpreply.WriteJSON(response, http.StatusPreconditionFailed, httpreply.NewErrorDocument(cause))
}

func formatStamp(stamp *pb.OwnershipStamp) string {
	return fmt.Sprintf(stampFormat, stamp.GetClusterId(), stamp.GetGeneration(), stamp.GetRevision())
}

func parseAttempt(header string) (*fencing.Attempt, error) {
	parameters, err := url.ParseQuery(header)
	if err != nil {
		return nil, err
	}
	if err := export.CheckParameters(parameters, []string{"request", "number", "retry", "stamp", "ranges", "start_time"}); err != nil {
		return nil, err
	}
	message := new(pb.WriteAttempt)
	if message.Request, err = strconv.ParseUint(parameters.Get("request"), 10, 64); err != nil {
		return nil, fmt.Errorf("request: %w", err)
	}
	if message.Number, err = strconv.ParseUint(parameters.Get("number"), 10, 64); err != nil {
		return nil, fmt.Errorf("number: %w", err)
	}
	if message.IsRetry, err = strconv.ParseBool(parameters.Get("retry")); err != nil {
		return nil, fmt.Errorf("retry: %w", err)
	}
	if text := parameters.Get("stamp"); text != "" {
		stamp := new(pb.OwnershipStamp)
		if _, err := fmt.Sscanf(text, stampFormat, &stamp.ClusterId, &stamp.Generation, &stamp.Revision); err != nil || formatStamp(stamp) != text {
			return nil, fmt.Errorf("stamp=%.64q, expected the value of a reply", text)
		}
		message.Stamp = stamp
	}
	attempt := &fencing.Attempt{Message: message}
	message.IsRepeated = message.IsRetry
	if text := parameters.Get("start_time"); text != "" {
		if attempt.StartTime, err = strconv.ParseUint(text, 10, 63); err != nil {
			return nil, fmt.Errorf("start_time: %w", err)
		}
	}
	if text := parameters.Get("ranges"); text != "" {
		remainder := fencing.DecodeRemainder(text)
		if remainder == nil {
			return nil, fmt.Errorf("ranges=%.64q, expected the value of a reply", text)
		}
		attempt.RestrictToRemainder(remainder)
	} else if attempt.StartTime == 0 && !message.IsRetry {
		attempt.StartTime = uint64(time.Now().UnixNano())
	}
	return attempt, nil
}
