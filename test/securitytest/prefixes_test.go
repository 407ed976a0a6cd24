//go:build e2e

package securitytest

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// firstTime is in 2023. Each stream has points at its first three seconds.
const firstTime int64 = 1_700_000_000_000_000_000

// The token has the prefixes grid/sub7 and north::.
var (
	ownStreams = []series.Stream{
		series.Named("grid/sub7/pmu/V"), series.Named("north::pmu/V"), series.Named("grid/sub7/pmu/own@11111111-1111-4111-8111-111111111111"),
	}
	otherStreams = []series.Stream{
		series.Named("grid/sub70/pmu/V"), series.Named("grid/sub7"), series.Named("south::grid/sub7/pmu/V"), series.Named("north/pmu/V"),
		series.Named("grid/sub8/own@22222222-2222-4222-8222-222222222222"), series.Named("grid/sub8/status"),
	}
	ownDeleted, otherDeleted = series.Named("grid/sub7/pmu/deleted"), series.Named("grid/sub8/deleted")
	allIDs                   = series.ListIDs(slices.Concat(ownStreams, otherStreams, []series.Stream{ownDeleted, otherDeleted}))
)

// probe returns what a session learns from a route.
type probe func(context.Context, *session) string

func newHTTPProbe(targets ...string) probe {
	return func(ctx context.Context, s *session) (replies string) {
		for _, target := range targets {
			status, reply := s.sendRequest(ctx, target, "")
			replies += fmt.Sprintln(target, status, reply)
		}
		return replies
	}
}

func formatResults(results ...any) string {
	for index, result := range results {
		if err, isError := result.(error); isError {
			results[index] = err.Error()
		}
	}
	encoded, err := json.Marshal(results)
	return fmt.Sprintln(string(encoded), err)
}

// newQueryProbe selects the other streams in every way, both live and in the snapshot "current".
func newQueryProbe(name, parameters string) probe {
	hidden := otherStreams[0]
	selections := []string{
		"prefix=grid/", "contains=pmu&snapshot=current", "tag=kind=magnitude", "stream=grid/sub7/pmu/V", "stream=grid/sub7/pmu/linked",
		"stream=" + hidden.Name, "stream=grid/sub7/alias@" + hidden.ID.String(), "snapshot=current&id=" + hidden.ID.String(),
		"quantity=" + url.QueryEscape(fmt.Sprintf(`"grid/sub7/pmu/V" + %q`, hidden.Name)),
	}
	for _, stream := range append(slices.Clone(otherStreams), otherDeleted) {
		selections = append(selections, "id="+stream.ID.String())
	}
	var targets []string
	for _, selection := range selections {
		targets = append(targets, "GET /v1/"+name+"?"+selection+parameters)
	}
	return newHTTPProbe(targets...)
}

// listReadProbes returns the probes whose result must not depend on the other streams.
func listReadProbes() map[string]probe {
	interval := fmt.Sprintf("&start=%d&end=%d", firstTime, firstTime+4e9)
	probes := map[string]probe{
		"GET /v1/deletions":        newHTTPProbe("GET /v1/deletions", "GET /v1/deletions?id="+otherDeleted.ID.String(), "GET /v1/deletions?prefix=grid/sub8"),
		"GET /v1/snapshots":        withoutTimes(newHTTPProbe("GET /v1/snapshots", "GET /v1/snapshots?measure=true")),
		"GET /v1/snapshots/{name}": withoutTimes(newHTTPProbe("GET /v1/snapshots/current", "GET /v1/snapshots/sub8-fault")),
		"POST /v1/scans":           withoutTimes(newHTTPProbe("POST /v1/scans?contains=pmu&snapshot=current", "POST /v1/scans?snapshot=current&id="+otherStreams[0].ID.String())),
		pbconnect.QueryServiceQueryProcedure: func(ctx context.Context, s *session) string {
			return formatResults(s.RawMany(ctx, allIDs, series.AllTime)) + formatResults(s.Describe(ctx, allIDs)) + formatResults(s.Latest(ctx, allIDs)) +
				formatResults(s.Conflicts(ctx, allIDs, series.AllTime)) + formatResults(s.Changes(ctx, allIDs, series.AllTime, "origin")) +
				formatResults(s.WindowsMany(ctx, []series.StreamID{series.IDFromName("grid/sub7/pmu/linked")}, series.Interval{Start: firstTime, End: firstTime + 4e9}, 1e9))
		},
		pbconnect.QueryServiceDescribeDeclarationsProcedure: func(ctx context.Context, s *session) string {
			return formatResults(s.DescribeDeclarations(ctx, allIDs))
		},
		pbconnect.QueryServiceListStreamsProcedure: func(ctx context.Context, s *session) string {
			return formatResults(s.FindStreams(ctx, series.StreamFilter{}, 1)) + formatResults(s.SearchStreams(ctx, "pmu", series.StreamFilter{}, 0)) +
				formatResults(s.SearchDeletedStreams(ctx, "origin", "", series.StreamFilter{}, 0))
		},
		pbconnect.QueryServiceListDeletionsProcedure: func(ctx context.Context, s *session) string {
			return formatResults(s.ListDeletions(ctx, series.DeletionFilter{}))
		},
		pbconnect.SnapshotServiceListSnapshotsProcedure: func(ctx context.Context, s *session) (result string) {
			snapshots, err := s.ListSnapshots(ctx)
			for _, snapshot := range snapshots {
				result += fmt.Sprintln(snapshot.Name, snapshot.Cost)
			}
			return result + formatResults(err)
		},
	}
	for name, parameters := range map[string]string{
		"raw": interval, "batch/raw": interval, "join": interval, "conflicts": interval, "earliest": "", "latest": "", "streams": "",
		"windows": interval + "&width=1s", "batch/windows": interval + "&width=1s", "aggregate": interval + "&width=1s",
		"excursions": interval + "&above=0", "events": interval + "&above=0", "completeness": interval + "&rate=1", "quality": interval + "&rate=1",
		"nearest": fmt.Sprint("&time=", firstTime), "changes": interval + "&since=origin",
	} {
		probes["/v1/"+name] = newQueryProbe(name, parameters)
	}
	return probes
}

// withoutTimes removes the creation times and the IDs of snapshots, which differ each time that one is created again.
func withoutTimes(inner probe) probe {
	return func(ctx context.Context, s *session) string {
		return regexp.MustCompile(`"created":\d+|snapshot_id=[0-9a-f]{16}`).ReplaceAllString(inner(ctx, s), "")
	}
}

// listChecks returns the tests of the other filtered routes. They run once the other streams exist.
func (c *securedCluster) listChecks(restricted *session) map[string]func(*testing.T) {
	return map[string]func(*testing.T){
		"POST /v1/write":     func(t *testing.T) { checkHTTPWrites(t, restricted) },
		"POST /api/v2/write": func(t *testing.T) { checkLineProtocol(t, restricted, "POST /api/v2/write?bucket=") },
		"POST /write":        func(t *testing.T) { checkLineProtocol(t, restricted, "POST /write?db=") },
		"PATCH /v1/streams":  func(t *testing.T) { checkHTTPChange(t, restricted, "PATCH /v1/streams?", `{"tags": {"bay": "2"}}`) },
		"DELETE /v1/points": func(t *testing.T) {
			checkHTTPChange(t, restricted, "DELETE /v1/points?start=2020-01-01&end=2030-01-01&", "")
		},
		"DELETE /v1/streams": func(t *testing.T) { checkHTTPChange(t, restricted, "DELETE /v1/streams?", "") },
		transport.WritePath:  func(t *testing.T) { c.checkWriteStream(t, restricted, restricted.dialer) },
		transport.ForwardPath: func(t *testing.T) {
			c.checkWriteStream(t, restricted, restricted.dialer.ForwardThrough(c.Processes(localcluster.RoleNode)[0].Address()))
		},
		transport.AggregatePath: func(t *testing.T) { c.checkAggregation(t, restricted) },

		"/v1/subscribe": func(t *testing.T) { c.checkHTTPSubscription(t, restricted) },
		pbconnect.SubscriptionServiceSubscribeProcedure:  func(t *testing.T) { c.checkSubscriptions(t, restricted) },
		"DELETE /v1/scans/{name}":                        func(t *testing.T) { checkScan(t, restricted) },
		pbconnect.SnapshotServiceCreateSnapshotProcedure: func(t *testing.T) { checkSnapshotCreation(t, restricted) },
		"GET /v1/devices": func(t *testing.T) {
			c.checkDeviceList(t, restricted, newHTTPProbe("GET /v1/devices"))
		},
		pbconnect.DeviceServiceListDevicesProcedure: func(t *testing.T) {
			c.checkDeviceList(t, restricted, func(ctx context.Context, s *session) string {
				return formatResults(s.ListDevices(ctx, series.DeviceFilter{}))
			})
		},
		pbconnect.DeviceServiceReportDevicesProcedure: func(t *testing.T) {
			requireCode(t, series.CodeForbidden, reportDevices(t.Context(), restricted, "refused", "grid/sub7", "grid/sub70"))
			restricted.requireStatus(t, 403, "DELETE /v1/collectors?name=refused", "")
		},
		// These have no message about streams. Every session calls the first, and every creation of a snapshot the second.
		pbconnect.RoutingServiceWatchRoutesProcedure: nil,
		pbconnect.TicketServiceIssueTicketProcedure:  nil,
	}
}

// writeStreams gives streams points, tags and conflicts, and writes and deletes deleted.
func (c *securedCluster) writeStreams(t *testing.T, streams []series.Stream, deleted series.Stream) {
	ctx, times := t.Context(), []int64{firstTime, firstTime + 1e9, firstTime + 2e9}
	for _, stream := range append(slices.Clone(streams), deleted) {
		stream.Tags = map[string]string{"kind": "magnitude"}
		require.NoError(t, c.admin.writePoint(ctx, stream, firstTime+3e9, 0x8000))
		for run := range uint64(2) {
			clustertest.WriteRun(t, c.admin.Client, series.MakeRunID(1, run), stream.Name, times, []float64{0x8000, float64(1 + run), 3})
		}
	}
	c.admin.requireStatus(t, 200, "DELETE /v1/streams?stream="+deleted.Name, "")
	c.admin.sendRequest(ctx, "DELETE /v1/snapshots/current", "")
	c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "current"}`)
}

// testPrefixes checks that no reply to a token depends on the streams outside its prefixes, and that no request changes them.
func (c *securedCluster) testPrefixes(t *testing.T) {
	ctx := t.Context()
	secret := c.runTokenCommand(t, "create", "sub7", "--scope", "read,write,delete", "--prefix", "grid/sub7", "--prefix", "north::")
	restricted := c.openSession(t, secret)
	probes, checks := listReadProbes(), c.listChecks(restricted)
	require.ElementsMatch(t, access.ListFilteredPatterns(), slices.AppendSeq(slices.Collect(maps.Keys(probes)), maps.Keys(checks)),
		"each filtered route needs a probe or a check")

	c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "origin"}`)
	linked := series.Named("grid/sub7/pmu/linked")
	linked.Tags = map[string]string{"status_stream": "grid/sub8/status"}
	require.NoError(t, c.admin.writePoint(ctx, linked, firstTime, 1))
	c.writeStreams(t, ownStreams, ownDeleted)
	expected, adminBefore := map[string]string{}, map[string]string{}
	for pattern, run := range probes {
		expected[pattern], adminBefore[pattern] = run(ctx, restricted), run(ctx, c.admin)
	}
	for _, pattern := range []string{pbconnect.QueryServiceQueryProcedure, pbconnect.QueryServiceListStreamsProcedure, pbconnect.QueryServiceListDeletionsProcedure} {
		require.Equal(t, adminBefore[pattern], expected[pattern], "%s hides a stream within the prefixes", pattern)
	}

	c.writeStreams(t, otherStreams, otherDeleted)
	c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "sub8-fault", "prefix": "grid/sub8/"}`)
	for pattern, run := range probes {
		t.Run(pattern, func(t *testing.T) {
			require.Equal(t, expected[pattern], run(ctx, restricted))
			require.NotEqual(t, adminBefore[pattern], run(ctx, c.admin), "the probe does not reach the other streams")
		})
	}

	readOthers := func() string {
		ids := series.ListIDs(append(slices.Clone(otherStreams), otherDeleted, series.Named("grid/sub70/m/f")))
		return formatResults(c.admin.RawMany(ctx, ids, series.AllTime)) + formatResults(c.admin.Describe(ctx, ids))
	}
	for pattern, check := range checks {
		if check != nil {
			t.Run(pattern, func(t *testing.T) {
				before := readOthers()
				check(t)
				require.Equal(t, before, readOthers())
			})
		}
	}
	t.Run("StatusTags", func(t *testing.T) { checkStatusTags(t, restricted, linked) })
	t.Run("ReusedID", func(t *testing.T) { c.checkReusedID(t, restricted) })
	t.Run("RefusedTagUpdate", func(t *testing.T) { c.checkRefusedTagUpdate(t, restricted) })
	t.Run("RequestMark", func(t *testing.T) { c.checkRequestMark(t, restricted) })
	t.Run("KnownIssueSharedProducer", func(t *testing.T) { c.checkSharedProducer(t, restricted) })
	list, err := c.runCommand(t, secret, "snapshot", "list")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^current .* - +- +-$`, list)
	for _, target := range []string{"GET /v1/status", "GET /metrics", "POST /v1/snapshots", "POST /v1/conflicts/prefer", "GET /v1/audit"} {
		restricted.requireStatus(t, 403, target, "")
	}
}

// checkStatusTags requires that s cannot choose a hidden status stream. linked has one from an administrator.
func checkStatusTags(t *testing.T, s *session, linked series.Stream) {
	require.True(t, series.HasCode(s.writePoint(t.Context(), linked, firstTime, 1), series.CodeForbidden))
	suffix := "@" + series.IDFromName("grid/sub8/status").String()
	for tags, expected := range map[string]int{
		`{"status_stream": "grid/sub8/status"}`: 403, `{"status_stream": "grid/sub7/alias` + suffix + `"}`: 403, `{"status_column": "alias` + suffix + `"}`: 403,
		`{"status_stream": "none"}`: 200, `{"status_stream": "north::status"}`: 200, `{"status_column": "Status"}`: 200,
	} {
		s.requireStatus(t, 200, "POST /v1/write", `{"streams": [{"name": "grid/sub7/tagged", "times": [1], "values": [1]}]}`)
		s.requireStatus(t, expected, "PATCH /v1/streams?stream=grid/sub7/tagged", `{"tags": `+tags+`}`)
		s.requireStatus(t, expected, "POST /v1/write", `{"streams": [{"name": "grid/sub7/created", "tags": `+tags+`, "times": [1], "values": [1]}]}`)
	}
	for _, value := range []string{`"none"`, `null`, `"grid/sub7/guess"`} {
		for _, selection := range []string{"stream=" + linked.Name, "stream=grid/sub7/tagged&stream=" + linked.Name} {
			s.requireStatus(t, 403, "PATCH /v1/streams?"+selection, `{"tags": {"refused": "yes", "status_stream": `+value+`}}`)
		}
	}
	require.NotContains(t, s.requireStatus(t, 200, "GET /v1/streams", ""), `"refused"`)
	s.requireStatus(t, 200, "PATCH /v1/streams?stream="+linked.Name, `{"tags": {"bay": "3", "unit": "V"}}`)
	s.requireStatus(t, 200, "DELETE /v1/streams?stream="+linked.Name, "")
}

// checkReusedID moves streams out of the prefixes of s, which then sees their deletions and cannot change their successors.
func (c *securedCluster) checkReusedID(t *testing.T, s *session) {
	ctx := t.Context()
	for index, name := range []string{"grid/sub7/moved/V", "north::moved/V", "grid/sub7/moved/V@" + uuid.NewString()} {
		former, since := series.Named(name), fmt.Sprint("moved-", index)
		successor := series.Named("grid/sub8/secret@" + former.ID.String())
		c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "`+since+`-empty"}`)
		require.NoError(t, c.admin.writePoint(ctx, former, firstTime, 1))
		c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "`+since+`"}`)
		c.admin.requireStatus(t, 200, "DELETE /v1/streams?stream="+name, "")
		require.NoError(t, c.admin.writePoint(ctx, successor, firstTime, 2))

		for _, request := range [][2]string{
			{"POST /v1/write", fmt.Sprintf(`{"streams": [{"name": %q, "times": [%d], "values": [3]}]}`, name, firstTime)},
			{"DELETE /v1/streams?stream=" + name}, {"PATCH /v1/streams?stream=" + name, `{"tags": {"bay": "2"}}`},
		} {
			status, reply := s.sendRequest(ctx, request[0], request[1])
			require.Contains(t, []int{400, 403, 404}, status, request[0])
			require.NotContains(t, reply, "secret")
		}
		require.Contains(t, c.admin.requireStatus(t, 200, "GET /v1/raw?stream="+successor.Name, ""), `"values":[2]`)
		for range 2 {
			for _, selection := range []string{"since=" + since + "&stream=" + name, "contains=moved/V&since=" + since + "-empty"} {
				reply := s.requireStatus(t, 200, "GET /v1/changes?"+selection, "")
				require.Contains(t, reply, name, selection)
				require.NotContains(t, reply, "secret")
			}
			c.admin.requireStatus(t, 200, "DELETE /v1/streams?stream="+successor.Name, "")
		}
		for _, snapshot := range []string{since, since + "-empty"} {
			c.admin.requireStatus(t, 200, "DELETE /v1/snapshots/"+snapshot, "")
		}
	}
}

// checkRefusedTagUpdate selects a stream with its own ID among permitted ones, over HTTP and in Go.
func (c *securedCluster) checkRefusedTagUpdate(t *testing.T, s *session) {
	streams := []series.Stream{series.Named("grid/sub7/refused/own@" + uuid.NewString())}
	for index := range 20 {
		streams = append(streams, series.Named(fmt.Sprint("grid/sub7/refused/", index)))
	}
	for _, stream := range streams {
		require.NoError(t, c.admin.writePoint(t.Context(), stream, firstTime, 1))
	}
	s.requireStatus(t, 403, "PATCH /v1/streams?prefix=grid/sub7/refused/", `{"tags": {"bay": "2"}}`)
	err := s.UpdateTags(t.Context(), series.ListIDs(streams), map[string]string{"bay": "2"})
	requireCode(t, series.CodeForbidden, err)
	require.False(t, series.AsError(err).MayBeStored)
	require.NotContains(t, s.requireStatus(t, 200, "GET /v1/streams?prefix=grid/sub7/refused/", ""), "bay")
	require.NoError(t, s.UpdateTags(t.Context(), series.ListIDs(streams[1:]), map[string]string{"bay": "2"}))
}

// checkRequestMark requires that a token cannot store the mark of another client's HTTP request with a permitted write.
func (c *securedCluster) checkRequestMark(t *testing.T, s *session) {
	stream, state := series.Named("grid/sub7/marked"), c.LoadConfigStore(t.Context()).Snapshot()
	record := state.Ranges[series.RangeOf(stream.ID, len(state.Ranges))]
	request := listMutations(stream, s, record.Epoch)[0]
	request.Mutations[0].Number, request.Mutations[0].Request = 1, &pb.RequestMark{Producer: 1, Number: uint64(time.Now().UnixNano()), Index: 1}
	conn, err := s.dialer.DialFramed(t.Context(), state.Journals[record.Owner].Address, transport.WritePath)
	require.NoError(t, err)
	defer conn.Close()
	response := new(pb.WriteResponse)
	for _, message := range []pb.Message{&pb.WriteHello{Producer: rand.Uint64(), Generation: 1, NumbersMutations: true}, request} {
		conn.Send(message)
		require.NoError(t, conn.Receive(response))
	}
	require.Equal(t, string(series.CodeForbidden), response.Refusal.GetCode(), "%v", response)
}

// checkSharedProducer lets s use the producer of the administrator. The cluster cannot tell that from one client that has changed its token.
func (c *securedCluster) checkSharedProducer(t *testing.T, s *session) {
	producer, number := rand.Uint64(), time.Now().UnixNano()
	sendWrite := func(sender *session, number int64) error {
		body := strings.NewReader(`{"streams": [{"name": "grid/sub7/shared", "times": [1], "values": [1]}]}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, sender.url+"/v1/write", body)
		require.NoError(t, err)
		request.Header.Set("Phasordb-Attempt", fmt.Sprintf("producer=%d&number=%d", producer, number))
		response, err := sender.dialer.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the write has the status %d", response.StatusCode)
		}
		return nil
	}
	require.NoError(t, sendWrite(s, number+1))
	expectedfailure.RequireFailure(t, sendWrite(c.admin, number), "status 503")
}

// listForgedStreams returns the other streams, and their IDs under names within the prefixes.
func listForgedStreams() (streams []series.Stream) {
	for _, stream := range append(slices.Clone(otherStreams), otherDeleted) {
		streams = append(streams, stream, series.Stream{ID: stream.ID, Name: "grid/sub7/alias"}, series.Named("grid/sub7/alias@"+stream.ID.String()),
			series.Named("grid/sub7/alias"+strings.Repeat("@"+stream.ID.String(), 2)))
	}
	return streams
}

// checkHTTPWrites also requires that a refused request stores none of its permitted points.
func checkHTTPWrites(t *testing.T, s *session) {
	const permitted = `{"name": "north::written", "times": [1], "values": [1]}`
	for _, stream := range listForgedStreams() {
		s.requireStatus(t, 403, "POST /v1/write", fmt.Sprintf(`{"streams": [%s, {"name": %q, "id": %q, "times": [1], "values": [1]}]}`, permitted, stream.Name, stream.ID))
	}
	require.NotContains(t, s.requireStatus(t, 200, "GET /v1/streams", ""), "written")
	s.requireStatus(t, 200, "POST /v1/write", `{"streams": [`+permitted+`]}`)
	require.Contains(t, s.requireStatus(t, 200, "GET /v1/streams", ""), "written")
}

func checkLineProtocol(t *testing.T, s *session, target string) {
	s.requireStatus(t, 403, target+"grid", "sub7/m f=1 1\nsub70/m f=1 1")
	s.requireStatus(t, 403, target, "# CONTEXT-DATABASE: grid\nsub70/m f=1 1")
	s.requireStatus(t, 204, target+"grid", "sub7/m f=1 1")
}

// checkHTTPChange requires the same refusal for a stream that exists and one that does not.
func checkHTTPChange(t *testing.T, s *session, target, body string) {
	own := series.Named("grid/sub7/" + uuid.NewString())
	require.NoError(t, s.writePoint(t.Context(), own, firstTime, 1))
	refuse := func(selection string, id series.StreamID) string {
		status, reply := s.sendRequest(t.Context(), target+"stream="+own.Name+"&"+selection+id.String(), body)
		require.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, status, reply)
		return strings.ReplaceAll(reply, id.String(), "ID")
	}
	for _, stream := range otherStreams {
		s.requireStatus(t, 403, target+"stream="+url.QueryEscape(stream.Name), body)
		for _, selection := range []string{"id=", "stream=grid/sub7/alias@"} {
			require.Equal(t, refuse(selection, uuid.New()), refuse(selection, stream.ID))
		}
	}
	require.Contains(t, s.requireStatus(t, 200, "GET /v1/raw?stream="+own.Name, ""), `"values":[1]`)
	s.requireStatus(t, 200, target+"id="+own.ID.String(), body)
}

// listMutations returns one request of each kind for stream, which the Go client would not all send.
func listMutations(stream series.Stream, s *session, epoch uint64) (requests []*pb.WriteRequest) {
	stream.Tags = map[string]string{"bay": "3"}
	layout := &pb.Layout{Id: 1, Columns: []*pb.Column{{Stream: pb.NewStream(stream), Range: series.RangeOf(stream.ID, s.RangeCount()), Epoch: epoch}}}
	block := batch.Encode(batch.Frames{Times: []int64{firstTime}, Values: []float64{-1}, ColumnCount: 1}, []int32{0})
	run := series.MakeRunID(1, 9)
	for _, mutation := range []*pb.Mutation{
		{Points: block}, {Kind: pb.Mutation_KIND_RUN_POINTS, Points: block, Run: run[:]}, {Kind: pb.Mutation_KIND_DESCRIBE}, {Kind: pb.Mutation_KIND_UPDATE_TAGS},
		{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: pb.NewInterval(series.AllTime)}, {Kind: pb.Mutation_KIND_DELETE_STREAM},
	} {
		mutation.Layout = 1
		requests = append(requests, &pb.WriteRequest{Layouts: []*pb.Layout{layout}, Mutations: []*pb.Mutation{mutation}})
	}
	return requests
}

// checkMutations passes each mutation to send, which returns the response of its owner.
func (c *securedCluster) checkMutations(t *testing.T, s *session, send func(owner string, hello *pb.WriteHello, request *pb.WriteRequest) *pb.WriteResponse) {
	store := c.LoadConfigStore(t.Context())
	permitted := series.Named("north::" + uuid.NewString())
	for _, stream := range append(listForgedStreams(), permitted) {
		state := store.Snapshot()
		record := state.Ranges[series.RangeOf(stream.ID, len(state.Ranges))]
		for _, request := range listMutations(stream, s, record.Epoch) {
			response := send(state.Journals[record.Owner].Address, &pb.WriteHello{Producer: rand.Uint64(), Generation: 1, NumbersMutations: true}, request)
			if stream.ID == permitted.ID {
				require.Equal(t, uint64(1), response.DurableCount, "%v returned %v", request.Mutations[0].Kind, response)
			} else {
				require.Equal(t, string(series.CodeForbidden), response.Refusal.GetCode(), "%v of %v returned %v", request.Mutations[0].Kind, stream, response)
			}
		}
	}
}

func (c *securedCluster) checkWriteStream(t *testing.T, s *session, dialer *transport.Dialer) {
	c.checkMutations(t, s, func(owner string, hello *pb.WriteHello, request *pb.WriteRequest) *pb.WriteResponse {
		conn, err := dialer.DialFramed(t.Context(), owner, transport.WritePath)
		require.NoError(t, err)
		defer conn.Close()
		response := new(pb.WriteResponse)
		for _, message := range []pb.Message{hello, request} {
			conn.Send(message)
			require.NoError(t, conn.Receive(response))
		}
		return response
	})
}

func (c *securedCluster) checkAggregation(t *testing.T, s *session) {
	conn, err := s.dialer.DialFramed(t.Context(), c.Processes(localcluster.RoleNode)[0].Address(), transport.AggregatePath)
	require.NoError(t, err)
	defer conn.Close()
	var channel uint64
	exchange := func(opens []*pb.ChannelOpen, message proto.Message) *pb.WriteResponse {
		frame, err := proto.Marshal(message)
		require.NoError(t, err)
		conn.Send(&pb.ChannelBatch{Opens: opens, Channels: []uint64{channel}, Frames: [][]byte{frame}})
		for {
			received, response := new(pb.ChannelBatch), new(pb.WriteResponse)
			require.NoError(t, conn.Receive(received))
			if index := slices.Index(received.Channels, channel); index >= 0 {
				require.NoError(t, proto.Unmarshal(received.Frames[index], response))
				return response
			}
		}
	}
	c.checkMutations(t, s, func(owner string, hello *pb.WriteHello, request *pb.WriteRequest) *pb.WriteResponse {
		channel++
		defer conn.Send(&pb.ChannelBatch{ClosedChannels: []uint64{channel}})
		// The aggregator must replace the caller that a producer states.
		exchange([]*pb.ChannelOpen{{Channel: channel, Address: owner, Caller: &pb.ChannelCaller{IsUnrestricted: true}}}, hello)
		return exchange(nil, request)
	})
}

// changeStreams makes every kind of change to new streams. The last one writes to grid/sub7/SUFFIX.
func (c *securedCluster) changeStreams(t *testing.T, suffix string) {
	ctx := t.Context()
	for _, prefix := range []string{"grid/sub70/", "south::grid/sub7/", "grid/sub7/"} {
		stream, deleted := series.Named(prefix+suffix), series.Named(prefix+suffix+"/deleted")
		deleted.Tags = map[string]string{"watched": "yes"}
		require.NoError(t, c.admin.writePoint(ctx, deleted, firstTime, 1))
		c.admin.requireStatus(t, 200, "DELETE /v1/streams?stream="+deleted.Name, "")
		require.NoError(t, c.admin.writePoint(ctx, stream, firstTime, 1))
		require.NoError(t, c.admin.UpdateTags(ctx, []series.StreamID{stream.ID}, deleted.Tags))
		require.NoError(t, c.admin.writePoint(ctx, stream, firstTime+1, 2))
	}
}

// checkSubscriptions follows the changes live, and then again from the first cursor.
func (c *securedCluster) checkSubscriptions(t *testing.T, s *session) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var ids []series.StreamID
	for _, prefix := range []string{"grid/sub70/", "south::grid/sub7/", "grid/sub7/"} {
		ids = append(ids, series.IDFromName(prefix+"rpc"), series.IDFromName(prefix+"rpc/deleted"))
	}
	optionSets := []client.SubscribeOptions{{}, {IDs: ids}, {Filter: series.StreamFilter{Tags: map[string]string{"watched": "yes"}}}}
	var subscriptions []*client.Subscription
	subscribe := func(options client.SubscribeOptions) {
		subscription, err := s.Subscribe(ctx, options)
		require.NoError(t, err)
		t.Cleanup(subscription.Close)
		subscriptions = append(subscriptions, subscription)
	}
	for _, options := range optionSets {
		subscribe(options)
	}
	c.changeStreams(t, "rpc")
	c.admin.requireStatus(t, 200, "POST /v1/snapshots", `{"name": "flushed"}`)
	for index, options := range optionSets {
		options.Cursor = subscriptions[index].StartCursor()
		subscribe(options)
	}
	for index, subscription := range subscriptions {
		// The owners do not deliver in a common order, so the loop continues until two batches after the last write are empty.
		for hasLastWrite, emptyCount := false, 0; emptyCount < 2; {
			received, err := subscription.Next(ctx)
			require.NoError(t, err, "subscription %d", index)
			if hasLastWrite && len(received.Changes) == 0 {
				emptyCount++
			}
			for _, change := range received.Changes {
				hasLastWrite = hasLastWrite || slices.Contains(change.Times, firstTime+1)
				for _, stream := range change.Streams {
					require.Regexp(t, "^(grid/sub7/|north::)", stream.Name, "subscription %d", index)
				}
			}
		}
	}
}

func (c *securedCluster) checkHTTPSubscription(t *testing.T, s *session) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	s.requireStatus(t, 403, "GET /v1/subscribe?stream=grid/sub70/http", "")
	response, err := s.openRequest(ctx, "GET /v1/subscribe?contains=/http", "")
	require.NoError(t, err)
	defer response.Body.Close()
	c.changeStreams(t, "http")
	for lines := bufio.NewScanner(response.Body); !strings.Contains(lines.Text(), fmt.Sprint(firstTime+1)); {
		require.True(t, lines.Scan(), "the events ended with %v", lines.Err())
		if strings.HasPrefix(lines.Text(), "data:") {
			require.NotRegexp(t, "sub70|south", lines.Text())
			require.Contains(t, lines.Text(), `"grid/sub7/http`)
		}
	}
}

func reportDevices(ctx context.Context, s *session, collector string, names ...string) error {
	report := series.CollectorReport{Name: collector}
	for _, name := range names {
		report.Devices = append(report.Devices, series.DeviceHealth{Name: name, State: series.DeviceOK})
	}
	return s.ReportDevices(ctx, report)
}

func (c *securedCluster) checkDeviceList(t *testing.T, s *session, list probe) {
	ctx := t.Context()
	require.NoError(t, reportDevices(ctx, c.admin, "south-host", "grid/sub70", "south::pmu"))
	require.NoError(t, reportDevices(ctx, s, "own-host", "grid/sub7", "north::pmu"))
	require.Eventually(t, func() bool { return strings.Contains(list(ctx, s), "north::pmu") }, waitTimeout, 50*time.Millisecond)
	require.NotRegexp(t, "sub70|south", list(ctx, s))
	require.Contains(t, list(ctx, c.admin), "south::pmu")
}

func checkScan(t *testing.T, s *session) {
	var scan struct {
		Snapshot    string
		StreamCount int `json:"stream_count"`
		Partitions  []struct{ Path string }
	}
	response, err := s.openRequest(t.Context(), "POST /v1/scans?contains=pmu/V", "")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&scan))
	require.Equal(t, 2, scan.StreamCount)
	require.NotContains(t, s.requireStatus(t, 200, "GET /v1/snapshots/"+scan.Snapshot, ""), "count")
	for _, partition := range scan.Partitions {
		require.NotRegexp(t, "sub70|south|north/", s.requireStatus(t, 200, "GET "+partition.Path, ""))
	}
	s.requireStatus(t, 404, "DELETE /v1/scans/current", "")
	s.requireStatus(t, 200, "DELETE /v1/scans/"+scan.Snapshot, "")
}

func checkSnapshotCreation(t *testing.T, s *session) {
	for _, selection := range []series.SnapshotSelection{{}, {Streams: series.ListIDs(otherStreams)}} {
		_, err := s.CreateSnapshot(t.Context(), "refused", selection)
		requireCode(t, series.CodeForbidden, err)
	}
}
