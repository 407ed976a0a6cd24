package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/series"
)

const (
	// attemptHeader has the form of a URL query. docs/http-api.md describes its parameters. Release 0.4.0 refuses
	// the parameter producer, whereas it would ignore another header, and store the request without a guarantee.
	attemptHeader = "Phasordb-Attempt"
	// timeHeader has the cluster's Unix time in nanoseconds, from which a client derives the numbers of its requests.
	timeHeader = "Phasordb-Time"
	// Once a range has evicted the mark of a request, it refuses lower numbers. maxNumberLead keeps those in the past.
	maxNumberLead = 5 * time.Second
	// A first attempt that is further behind is refused, while its client can still take a new number.
	maxFirstNumberLag = 10 * time.Second
	// minRequestNumber is in 2001. A counter would work only until the first eviction.
	minRequestNumber = 1e18
)

// timedResponse sets timeHeader when the reply is sent.
type timedResponse struct {
	http.ResponseWriter
	getClusterTime func() time.Time
}

func (r timedResponse) setTimeHeader() {
	r.Header().Set(timeHeader, strconv.FormatInt(r.getClusterTime().UnixNano(), 10))
}

func (r timedResponse) WriteHeader(status int) {
	r.setTimeHeader()
	r.ResponseWriter.WriteHeader(status)
}

func (r timedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// deduplicate makes the mutations of handler take effect only once in all attempts of a request that has attemptHeader.
func (a *api) deduplicate(handler handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		header := request.Header.Get(attemptHeader)
		if header == "" {
			return handler(response, request)
		}
		timed := timedResponse{response, a.getClusterTime}
		parameters, err := url.ParseQuery(header)
		switch {
		case err != nil:
			err = describeHeaderError(err)
		case parameters.Has("producer"):
			err = serveNumberedRequest(handler, timed, request, parameters)
		default:
			err = serveReleasedAttempt(handler, timed, request, parameters)
		}
		if err != nil { // The caller writes that reply.
			timed.setTimeHeader()
		}
		return err
	}
}

func serveNumberedRequest(handler handlerFunc, response timedResponse, request *http.Request, parameters url.Values) error {
	producer, producerError := parseUnsigned(parameters, "producer", 64)
	number, numberError := parseUnsigned(parameters, "number", 63)
	if err := errors.Join(export.CheckParameters(parameters, []string{"producer", "number", "first"}), producerError, numberError); err != nil {
		return describeHeaderError(err)
	}
	if number < minRequestNumber && parameters.Get("first") != "1" {
		return series.Errorf(series.CodeInvalid, "the header %s has number=%d, expected a Unix time in nanoseconds", attemptHeader, number)
	}
	if lead := measureLead(number, response.getClusterTime()); lead > maxNumberLead || (lead < -maxFirstNumberLag && parameters.Get("first") == "1") {
		discardBody(response, request)
		return series.Errorf(series.CodeUnavailable,
			"the number of the request differs from the header %s by %v, expected at most %v ahead and %v behind", timeHeader, lead, maxNumberLead, maxFirstNumberLag)
	}
	return handler(response, request.WithContext(requestid.WithRequest(request.Context(), requestid.Request{Producer: producer, Number: number})))
}

// addDigest follows bufferBody. The digest is of the request's text, because a time such as now-5m differs between attempts.
func addDigest(handler handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		identity, isSet := requestid.GetRequest(request.Context())
		if !isSet {
			return handler(response, request)
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return err
		}
		identity.Digest = xxhash.Sum64(body) ^ xxhash.Sum64String(request.URL.Query().Encode())
		request = request.WithContext(requestid.WithRequest(request.Context(), identity))
		request.Body = io.NopCloser(bytes.NewReader(body))
		return handler(response, request)
	}
}

func measureLead(number uint64, now time.Time) time.Duration {
	return time.Unix(0, int64(number)).Sub(now)
}

func parseUnsigned(parameters url.Values, name string, bitCount int) (uint64, error) {
	value, err := strconv.ParseUint(parameters.Get(name), 10, bitCount)
	if err != nil {
		return 0, series.Errorf(series.CodeInvalid, "%s=%.64q, expected an unsigned integer of %d bits", name, parameters.Get(name), bitCount)
	}
	return value, nil
}

func describeHeaderError(cause error) error {
	return series.Errorf(series.CodeInvalid, "parse the header %s: %v", attemptHeader, cause)
}

// discardBody precedes an early reply, because many clients read no reply until they have sent the body.
func discardBody(response http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(receiveTimeout))
	_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes+1)
}
