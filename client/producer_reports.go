package client

import (
	"context"
	"math"
	"math/rand/v2"
	"path"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// A client reports after its first producerCheckInterval with writes, and then once in each producerReportInterval.
	producerCheckInterval  = time.Second
	producerReportInterval = 30 * time.Second
	producerReportTimeout  = 2 * time.Second
)

// reportWrites lets one node of each site measure its round trip to this client, until ctx ends.
// The coordinators then prefer the sites that are near the clients that write most.
func (w *routeWatcher) reportWrites(ctx context.Context) {
	task.System.Wait(ctx, w.hasSites)
	id, measuredSince := rand.Uint64(), time.Now()
	var reportedAt time.Time
	// A site keeps its receiver, because a second one would count the client twice.
	receivers := map[string]string{}
	task.System.Repeat(ctx, producerCheckInterval, func() {
		if w.writtenBytes.Load() == 0 {
			measuredSince = time.Now()
			return
		}
		if time.Since(reportedAt) < producerReportInterval {
			return
		}
		rate := float64(w.writtenBytes.Swap(0)) / time.Since(measuredSince).Seconds()
		reportedAt, measuredSince = time.Now(), time.Now()
		w.addReceivers(receivers)
		for _, site := range w.sendReport(ctx, receivers, &pb.ProducerReport{Id: id, BytesPerSecond: uint32(min(math.Ceil(rate), math.MaxUint32))}) {
			delete(receivers, site)
		}
	})
}

// addReceivers gives each site the address of a node, unless it has one.
func (w *routeWatcher) addReceivers(receivers map[string]string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, index := range rand.Perm(len(w.siteNodes)) {
		node := w.siteNodes[index]
		if site := path.Dir(path.Dir(node.Location)); receivers[site] == "" {
			receivers[site] = node.Address
		}
	}
}

func (w *routeWatcher) sendReport(ctx context.Context, receivers map[string]string, report *pb.ProducerReport) (failedSites []string) {
	request := &pb.WatchRoutesRequest{KnownDigest: w.getTable().computeDigest(), Producer: report}
	for site, address := range receivers {
		service := transport.NewClient(w.dialer, address, pbconnect.NewRoutingServiceClient)
		if transport.ReceiveStream(ctx, producerReportTimeout, service.WatchRoutes, request, func(*pb.RouteUpdate) error { return transport.ErrStopStream }) != nil {
			failedSites = append(failedSites, site)
		}
	}
	return failedSites
}
