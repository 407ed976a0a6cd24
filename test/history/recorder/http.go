package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const requestTimeout = 2 * time.Second

var pinned = history.Span{IsPinned: true}

// pickAddress returns any node that was ever an owner, even if it is now paused, fenced or down.
func (r *Recorder) pickAddress(random *rand.Rand) string { return pick(random, r.listAddresses()) }

func (r *Recorder) listAddresses() []string {
	owners := r.connection.Owners()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, owner := range owners {
		if !slices.Contains(r.addresses, owner.Address) {
			r.addresses = append(r.addresses, owner.Address)
		}
	}
	return r.addresses
}

// startHTTPWriters appends to the streams posted, and overwrites points of the streams shared.
func (r *Recorder) startHTTPWriters(posted, shared []series.Stream) {
	r.startHTTPWriter("http-append", func(random *rand.Rand) (runs []client.Run) {
		for _, index := range random.Perm(len(posted))[:len(posted)/2] {
			runs = append(runs, makeRun(random, posted[index], r.getElapsed(), 4))
		}
		return runs
	})
	r.startHTTPWriter("http-overwrite", func(random *rand.Rand) []client.Run {
		return []client.Run{r.makeOverwrite(random, r.getFocus(shared))}
	})
}

func (r *Recorder) startHTTPWriter(name string, makeRuns func(*rand.Rand) []client.Run) {
	failureCount := 0
	r.startLoop(50*time.Millisecond, func(random *rand.Rand) {
		// A request that failed is not ordered with later ones, so those are of another producer.
		body, writes := encodeRuns(fmt.Sprintf("%s-%d", name, failureCount), makeRuns(random)...)
		for _, write := range writes {
			write.TakesEffectOnce = true
		}
		complete := r.beginWrites(writes...)
		err := r.sendRequest(r.lifetime, requestTimeout, http.MethodPost, r.dialer.URL(r.pickAddress(random))+"/v1/write", body, &struct{}{})
		if complete(err); err != nil {
			failureCount++
		}
	})
}

// encodeRuns returns the body of an HTTP write, and its records.
func encodeRuns(producerName string, runs ...client.Run) (body []byte, writes []*history.Write) {
	var streams []map[string]any
	for _, run := range runs {
		streams = append(streams, map[string]any{"name": run.Stream.Name, "times": run.Points.Times, "values": run.Points.Values})
		writes = append(writes, &history.Write{Span: pinned, Stream: run.Stream.Name, Producer: producerName, Points: run.Points})
	}
	body, _ = json.Marshal(map[string]any{"streams": streams}) // The values are finite.
	return body, writes
}

func (r *Recorder) readWithHTTP(ctx context.Context, address string, timeout time.Duration, read *history.Read) {
	path, parameters := "/v1/raw?", url.Values{"stream": {read.Stream}, "start": {fmt.Sprint(read.Interval.Start)}, "end": {fmt.Sprint(read.Interval.End)}}
	if read.Width > 0 {
		path, parameters["width"] = "/v1/windows?", []string{fmt.Sprint(int64(read.Width))}
	}
	read.Span, read.Reader = pinned, "http to "+address
	_ = r.recordRead(read, func() error { // The history has the error.
		var result struct {
			Times                  []int64
			Count                  []uint64
			Values, Min, Mean, Max []float64
		}
		err := r.sendRequest(ctx, timeout, http.MethodGet, r.dialer.URL(address)+path+parameters.Encode(), nil, &result)
		if err != nil || read.Width == 0 {
			read.Points = series.Points{Times: result.Times, Values: result.Values}
			return err
		}
		if min(len(result.Count), len(result.Min), len(result.Mean), len(result.Max)) < len(result.Times) {
			return series.Errorf(series.CodeDataLoss, "the arrays of the reply differ in length: %+v", result)
		}
		for index, start := range result.Times {
			read.Windows = append(read.Windows, series.Window{Start: start, Count: result.Count[index], Min: result.Min[index], Mean: result.Mean[index], Max: result.Max[index]})
		}
		return nil
	})
}

// sendRequest decodes a successful reply into result, and any other into the error.
func (r *Recorder) sendRequest(ctx context.Context, timeout time.Duration, method, target string, body []byte, result any) error {
	_, err := r.sendAttempt(ctx, timeout, method, target, "", body, result)
	return err
}

// sendAttempt is sendRequest with a value of attemptHeader, which may be empty. It also returns that of the reply.
func (r *Recorder) sendAttempt(ctx context.Context, timeout time.Duration, method, target, attempt string, body []byte, result any,
) (refusal string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return "", series.Errorf(series.CodeInvalid, "%s %s: %v", method, target, err)
	}
	request.Header.Set("Content-Type", "application/json")
	if attempt != "" {
		request.Header.Set(attemptHeader, attempt)
	}
	response, err := r.dialer.Do(request)
	if err != nil {
		return "", makeIndeterminate(err)
	}
	defer response.Body.Close()
	return response.Header.Get(attemptHeader), decodeReply(target, response, result, attempt != "")
}

func decodeReply(target string, response *http.Response, result any, hasAttempt bool) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return makeIndeterminate(err)
	}
	var failure struct {
		Code        series.Code
		Message     string
		MayBeStored bool `json:"may_be_stored"`
	}
	status := response.StatusCode
	isRetryable := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable ||
		(hasAttempt && status == http.StatusPreconditionFailed)
	switch {
	case status == http.StatusOK && json.Unmarshal(body, result) == nil:
		return nil
	case isRetryable && json.Unmarshal(body, &failure) == nil:
		return &series.Error{Code: failure.Code, Message: failure.Message, MayBeStored: failure.MayBeStored}
	default:
		return &series.Error{Code: series.CodeInvalid, Message: fmt.Sprintf("%s replied %d: %.200q", target, status, body), MayBeStored: true}
	}
}

func makeIndeterminate(cause error) error {
	return &series.Error{Code: series.CodeUnavailable, Message: cause.Error(), MayBeStored: true}
}
