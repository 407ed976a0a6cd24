//go:build e2e

package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const (
	// maxLiveWriteDuration only detects starvation, because the machine may be loaded. The test logs the durations.
	maxLiveWriteDuration = 5 * time.Second
	subscriptionDuration = 3 * time.Second
	deleteScanRoute      = "DELETE /v1/scans/{name}"
)

// expensiveRequest is sent by concurrency clients at once.
type expensiveRequest struct {
	route, query, body string
	concurrency        int
}

// repeatedRun is in conflict at each time of the stream "repeated".
var repeatedRun = series.MakeRunID(2, 0)

// listExpensiveRequests returns requests for every route, in an order in which each has data to work on.
func listExpensiveRequests(backupURL string) []expensiveRequest {
	const wide = "prefix=wide/"
	wideStreamCount, tallPointCount, subscriberCount := 100_000, 6_000_000, maxSubscriptions // A filter selects at most 100,000.
	// With the race detector, the full sizes exceed the servers' timeouts.
	if buildinfo.HasRaceDetector() {
		wideStreamCount, tallPointCount, subscriberCount = wideStreamCount/25, tallPointCount/25, subscriberCount/25
	}
	tallBody := `{"streams":[{"name":"tall","times":[` + formatList("%d", tallPointCount) +
		`],"values":[` + strings.Repeat("1,7,", tallPointCount/2-1) + `1,7]}]}`
	wideBody := `{"streams":[` + formatList(`{"name":"wide/%05d","tags":{"unit":"V"},"times":[1,2],"values":[1,7]}`, wideStreamCount) + `]}`
	lines := strings.ReplaceAll(formatList("line value=1 %d", tallPointCount/2), ",", "\n")
	listed := strings.ReplaceAll(formatList("stream=wide/%05d", 3000), ",", "&")
	return []expensiveRequest{
		{"GET /v1/subscribe", "prefix=live/", "", subscriberCount},
		{"POST /v1/snapshots", "", `{"name":"empty"}`, 1},
		{"POST /v1/write", "", tallBody, 1},
		{"POST /v1/write", "", wideBody, 1},
		{"POST /api/v2/write", "bucket=lines", lines, 1},
		{"POST /write", "db=lines", lines, 1},
		{"GET /v1/raw", "stream=tall&format=csv", "", 2},
		{"GET /v1/windows", "stream=tall&width=4&format=csv", "", 2},
		{"GET /v1/join", "prefix=wide/00", "", 16},
		{"GET /v1/batch/raw", wide, "", 1},
		{"GET /v1/batch/windows", wide + "&width=1", "", 1},
		{"GET /v1/earliest", wide, "", 1},
		{"GET /v1/latest", wide, "", 1},
		{"GET /v1/nearest", wide + "&time=1&time_unit=ns", "", 1},
		{"GET /v1/excursions", wide + "&above=2", "", 1},
		{"GET /v1/completeness", wide + "&rate=120", "", 1},
		{"GET /v1/events", wide + "&above=2", "", 1},
		{"GET /v1/aggregate", wide + "&width=1", "", 1},
		{"GET /v1/aggregate", "prefix=wide/00", "", 16},
		{"GET /v1/quality", wide + "&rate=1e9&start=0&end=10&time_unit=ns", "", 1},
		{"POST /v1/scans", wide + "&partition_rows=100", "", 1},
		{deleteScanRoute, "", "", 1},
		{"GET /v1/changes", wide + "&since=empty", "", 1},
		{"GET /v1/conflicts", wide, "", 1},
		{"POST /v1/conflicts/prefer", "stream=repeated&run=" + repeatedRun.String(), "", 1},
		{"GET /v1/streams", "search=v", "", 4},
		{"POST /v1/snapshots", "", `{"name":"full"}`, 1},
		{"PATCH /v1/streams", wide, `{"tags":{"site":"a"}}`, 1},
		{"PUT /v1/deletions/period", "", `{"period":"30d"}`, 1},
		{"DELETE /v1/points", listed + "&start=1&end=2&time_unit=ns", "", 1},
		{"DELETE /v1/streams", listed + "&stream=tall", "", 1},
		{"GET /v1/deletions", "", "", 4},
		{"POST /v1/deletions/undo", wide, "", 1},
		{"GET /v1/snapshots", "", "", 4},
		{"GET /v1/snapshots/{name}", "", "", 4},
		{"POST /v1/backups", "", `{"destination":"` + backupURL + `"}`, 1},
		{"DELETE /v1/snapshots/{name}", "", "", 1},
		{"GET /v1/audit", "", "", 16},
		{"GET /v1/devices", "", "", 8},
		{"DELETE /v1/collectors", "name=retired", "", 1},
		{"GET /v1/status", "", "", 64},
		{"GET /v1/openapi.yaml", "", "", 64},
		{"GET /ping", "", "", 64},
	}
}

// send reads the whole response, but nothing of a subscription.
func (r expensiveRequest) send(ctx context.Context, url string) error {
	method, path, _ := strings.Cut(strings.ReplaceAll(r.route, "{name}", "full"), " ")
	request, err := http.NewRequestWithContext(ctx, method, url+path+"?"+r.query, strings.NewReader(r.body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s returned %d: %s", r.route, response.StatusCode, message)
	}
	if path == "/v1/subscribe" {
		time.Sleep(subscriptionDuration)
		return nil
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// startLiveWrites writes frames until the test ends. The result waits for one more
// write, and returns the longest duration since its previous call.
func startLiveWrites(t *testing.T, connection *client.Client) (takeMaxDuration func() time.Duration) {
	streams := make([]series.Stream, 1000)
	for index := range streams {
		streams[index] = series.Named(fmt.Sprintf("live/%d", index))
	}
	set, err := connection.NewWriter(client.WriterOptions{}).NewStreamSet(streams)
	require.NoError(t, err)
	ctx, results := t.Context(), make(chan time.Duration)
	var failure atomic.Value
	go func() {
		defer close(results)
		var maxDuration time.Duration
		for task.System.Sleep(ctx, time.Second/120) {
			start := time.Now()
			ack, err := set.Write(ctx, []int64{start.UnixNano()}, make([]float64, len(streams)))
			if err == nil {
				err = ack.Wait(ctx)
			}
			if err != nil {
				failure.Store(err)
				return
			}
			maxDuration = max(maxDuration, time.Since(start))
			select {
			case results <- maxDuration:
				maxDuration = 0
			default:
			}
		}
	}()
	return func() time.Duration {
		maxDuration := <-results
		require.Nil(t, failure.Load())
		return maxDuration
	}
}

func TestExpensiveRequestsToEveryEndpointDoNotStarveLiveWrites(t *testing.T) {
	requests := listExpensiveRequests("file://" + t.TempDir())
	untestedRoutes := new(api).listRoutes()
	for _, request := range requests {
		delete(untestedRoutes, request.route)
		delete(untestedRoutes, strings.Replace(request.route, "GET", "POST", 1)) // A query can also be a form.
	}
	require.Empty(t, untestedRoutes)

	s := startTestServer(t, localcluster.Config{NodeCount: 2, CommandPrefix: []string{"env", "GOMAXPROCS=2"}})
	times := make([]int64, 200_000)
	for index := range times {
		times[index] = int64(index)
	}
	clustertest.WriteRun(t, s.client, series.MakeRunID(1, 0), "repeated", times, make([]float64, len(times)))
	clustertest.WriteRun(t, s.client, repeatedRun, "repeated", times, slices.Repeat([]float64{1}, len(times)))
	report := series.CollectorReport{Name: "retired"}
	deviceCount := 20_000
	if buildinfo.HasRaceDetector() { // As in listExpensiveRequests.
		deviceCount /= 25
	}
	for index := range deviceCount {
		report.Devices = append(report.Devices, series.DeviceHealth{Name: fmt.Sprint("pmu", index), State: series.DeviceOK})
	}
	require.NoError(t, s.client.ReportDevices(t.Context(), report))
	collectorDownAt := time.Now().Add(3 * series.DeviceReportInterval)
	takeMaxDuration := startLiveWrites(t, s.client)
	url := s.cluster.Processes(localcluster.RoleNode)[0].HTTPURL
	for _, request := range requests {
		if request.route == deleteScanRoute {
			request.route = strings.Replace(request.route, "{name}", s.createScan(t, "stream=tall").Snapshot, 1)
		}
		if request.route == "GET /v1/devices" {
			time.Sleep(time.Until(collectorDownAt))
		}
		start := time.Now()
		var clients errgroup.Group
		for range request.concurrency {
			clients.Go(func() error { return request.send(t.Context(), url) })
		}
		if err := clients.Wait(); err != nil {
			t.Error(err)
		}
		maxDuration := takeMaxDuration()
		t.Logf("%s took %v, and the longest live write %v", request.route, time.Since(start), maxDuration)
		if !buildinfo.HasRaceDetector() { // It makes these requests ten times as slow.
			require.Less(t, maxDuration, maxLiveWriteDuration, request.route)
		}
	}
}
