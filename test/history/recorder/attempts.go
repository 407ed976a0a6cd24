package recorder

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	attemptHeader       = "Phasordb-Attempt"
	maxHTTPAttempts     = 8
	correctionInterval  = 250 * time.Millisecond
	versionPollInterval = 2 * time.Second
)

// retryingWriter is an HTTP client that repeats each write on other nodes. The history has one write for all attempts.
type retryingWriter struct {
	*Recorder
	random *rand.Rand
	// producer is 0 for the header of release 0.4.0, which uses stamp.
	producer     uint64
	stamp        string
	failureCount int
}

// startRetryingHTTPWriters corrects points of streams with each form of attemptHeader, once the format version permits that form.
func (r *Recorder) startRetryingHTTPWriters(seed uint64, streams []series.Stream) {
	for index, minVersion := range []cluster.FormatVersion{cluster.FormatVersion4, cluster.FormatVersion5} {
		w := &retryingWriter{Recorder: r, random: rand.New(rand.NewPCG(seed, 1+uint64(index)<<32))}
		if minVersion == cluster.FormatVersion5 {
			w.producer = rand.Uint64() | 1
		}
		r.tasks.Go(func() {
			hasSeenOlderVersion := false
			for isRunning := true; isRunning; isRunning = task.System.Sleep(r.running, versionPollInterval) {
				status, err := r.connection.Status(r.running)
				if err != nil {
					continue
				}
				// A node that was paused during the finalization can still refuse the new header before it exits.
				if status.FormatVersion < int(minVersion) {
					hasSeenOlderVersion = true
				} else if !hasSeenOlderVersion || len(status.DownNodes) == 0 {
					task.System.Repeat(r.running, correctionInterval*r.rateDivisor, func() { w.correctPoint(r.getFocus(streams)) })
				}
			}
		})
	}
}

// correctPoint writes and corrects a point. It then delivers the first attempt of the write, as a paused proxy would, and reads the point.
func (w *retryingWriter) correctPoint(stream series.Stream) {
	original, correction := w.makeOverwrite(w.random, stream), w.makeOverwrite(w.random, stream)
	correction.Points.Times = original.Points.Times
	deliverFirstAttempt := w.writeRun(original)
	w.writeRun(correction)
	if w.running.Err() != nil {
		return
	}
	deliverFirstAttempt()
	interval := series.Interval{Start: original.Points.Times[0], End: original.Points.Times[0] + 1}
	w.readWithHTTP(w.running, w.pickAddress(w.random), requestTimeout, &history.Read{Stream: stream.Name, Interval: interval})
}

// writeRun withholds the first attempt, and sends the later ones.
func (w *retryingWriter) writeRun(run client.Run) (deliverFirstAttempt func()) {
	body, writes := encodeRuns(fmt.Sprintf("http-retry-%d-%d", w.producer&1, w.failureCount), run)
	send := func(attempt string) (string, error) {
		target := w.dialer.URL(w.pickAddress(w.random)) + "/v1/write"
		return w.sendAttempt(w.lifetime, requestTimeout, http.MethodPost, target, attempt, body, &struct{}{})
	}
	number := uint64(time.Now().UnixNano())
	parameters := url.Values{"request": {fmt.Sprint(rand.Uint64())}, "number": {fmt.Sprint(number)}, "retry": {"0"}, "stamp": {w.stamp}}
	parameters.Set("start_time", fmt.Sprint(number))
	writes[0].TakesEffectOnce = true
	firstAttempt := parameters.Encode()
	parameters.Set("retry", "1")
	if w.producer != 0 {
		firstAttempt = fmt.Sprintf("producer=%d&number=%d", w.producer, number)
	}

	complete := w.beginWrites(writes...)
	var err error
	for range maxHTTPAttempts {
		minNumber, _ := strconv.ParseUint(parameters.Get("number"), 10, 64)
		number = max(number+1, minNumber)
		parameters.Set("number", fmt.Sprint(number))
		header := parameters.Encode()
		if w.producer != 0 {
			header = firstAttempt
		}
		if header, err = send(header); err == nil || !series.AsError(err).Retryable() || w.running.Err() != nil {
			break
		}
		refusal, _ := url.ParseQuery(header) // The node refuses the next attempt if a parameter is lost.
		maps.Copy(parameters, refusal)
		w.stamp = parameters.Get("stamp")
	}
	if err != nil {
		w.failureCount++
		series.AsError(err).MayBeStored = true // Because of the other attempts.
	}
	complete(err)
	return func() { _, _ = send(firstAttempt) } // Only its effect matters.
}
