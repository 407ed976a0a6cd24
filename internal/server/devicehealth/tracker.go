// Package devicehealth keeps the reports of the collectors in the memory of the node that owns range 0.
//
// Invariant: a collector whose record has reached the config store is listed until an operator removes it. That record has
// only the names of its devices, so it is written when they change. The next owner reads it, and gets the states from the next report.
package devicehealth

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	downTimeout = 3 * series.DeviceReportInterval
	// firstReportTimeout is the time for which a new owner waits for the collectors in the config store.
	firstReportTimeout = 2 * series.DeviceReportInterval
	// refreshInterval separates the rebuilds of the view, so neither reports nor readers add to that cost.
	refreshInterval    = time.Second
	configStoreTimeout = 5 * time.Second
	// These pace the writes to the config store: at most 50 records or 250 KB a second.
	recordWriteDelay = 20 * time.Millisecond
	byteWriteDelay   = 4 * time.Microsecond
)

// ConfigStore is the part of configstore.Store that a Tracker needs.
type ConfigStore interface {
	Snapshot() *cluster.State
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	ReadCollectors(context.Context) (map[string][]byte, error)
	WriteCollector(ctx context.Context, name string, record []byte) error
}

// Tracker implements pbconnect.DeviceServiceHandler. It is safe for concurrent use.
type Tracker struct {
	scheduler   task.Scheduler
	configStore ConfigStore
	address     string

	mutex sync.Mutex
	table *table // It is nil unless this node is the owner, and has read the config store.
}

// term identifies one ownership of range 0. It is zero on any other node, and before format version 5.
type term struct{ generation, epoch uint64 }

// table is the state of one term. The mutex of the Tracker guards it.
type table struct {
	term     term
	loadedAt time.Time
	// An element of collectors and the view are replaced, and never modified.
	collectors map[string]*collector
	view       *view
	quota      quota
	// unsaved has the collectors whose record in the config store is outdated.
	unsaved map[string]bool
}

type collector struct {
	// While reportedAt is zero, report has only names.
	report     *pb.ReportDevicesRequest
	reportedAt time.Time
	actor      string
	usage      usage
}

func newCollector(report *pb.ReportDevicesRequest, actor string, reportedAt time.Time) *collector {
	c := &collector{report: report, reportedAt: reportedAt, actor: actor, usage: usage{collectorCount: 1, deviceCount: len(report.Devices)}}
	for _, device := range report.Devices {
		c.usage.nameBytes += len(device.Name)
	}
	return c
}

func (c *collector) isRunning(now time.Time) bool { return now.Sub(c.reportedAt) < downTimeout }

// NewTracker returns the tracker of the node at address.
func NewTracker(scheduler task.Scheduler, configStore ConfigStore, address string) *Tracker {
	return &Tracker{scheduler: scheduler, configStore: configStore, address: address}
}

func (t *Tracker) getTerm(state *cluster.State) term {
	if !state.Permits(cluster.FormatVersion5) || len(state.Ranges) == 0 {
		return term{}
	}
	if owner := state.Ranges[0].Owner; !state.IsOpen(owner) || state.Journals[owner].Address != t.address {
		return term{}
	}
	return term{state.Generation, state.Ranges[0].Epoch}
}

// Run serves each term of this node, until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	for {
		state, err := t.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return t.getTerm(state) != term{} })
		if err != nil || ctx.Err() != nil {
			return
		}
		current := t.getTerm(state)
		termCtx, cancel := context.WithCancel(ctx)
		t.scheduler.Go(func() {
			defer cancel()
			_, _ = t.configStore.WaitUntil(termCtx, func(state *cluster.State) bool { return t.getTerm(state) != current }) // It fails if termCtx ends.
		})
		t.serveTerm(termCtx, current)
		cancel()
	}
}

func (t *Tracker) serveTerm(ctx context.Context, current term) {
	records, err := t.configStore.ReadCollectors(ctx)
	if err != nil {
		t.scheduler.Sleep(ctx, refreshInterval)
		return
	}
	loaded := &table{term: current, loadedAt: t.scheduler.Now(), collectors: map[string]*collector{}, unsaved: map[string]bool{}}
	for name, content := range records {
		var record pb.CollectorRecord
		_ = pb.Unmarshal(content, &record) // A damaged record lists no devices, and the next report replaces it.
		report := &pb.ReportDevicesRequest{Collector: name}
		for _, deviceName := range record.DeviceNames {
			report.Devices = append(report.Devices, &pb.DeviceReport{Name: deviceName})
		}
		loaded.replaceCollector(name, newCollector(report, record.Actor, time.Time{}))
	}
	t.refreshView(loaded)
	t.setTable(loaded)
	defer t.setTable(nil)
	t.scheduler.Go(func() { t.scheduler.Repeat(ctx, refreshInterval/4, func() { t.saveRecords(ctx, loaded) }) })
	t.scheduler.Repeat(ctx, refreshInterval, func() { t.refreshView(loaded) })
}

func (t *Tracker) setTable(current *table) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table = current
}

// getTable requires the mutex.
func (t *Tracker) getTable() (*table, error) {
	state := t.configStore.Snapshot()
	switch {
	case !state.Permits(cluster.FormatVersion5):
		return nil, series.Errorf(series.CodeUnavailable, "the health of devices needs format version 5: finalize the upgrade")
	case t.getTerm(state) == term{}:
		return nil, series.Errorf(series.CodeNotOwner, "this node does not own range 0")
	case t.table == nil || t.table.term != t.getTerm(state):
		return nil, series.Errorf(series.CodeUnavailable, "this node has not read the collectors from the config store yet")
	}
	return t.table, nil
}

// replaceCollector removes the collector if next is nil.
func (t *table) replaceCollector(name string, next *collector) {
	if previous := t.collectors[name]; previous != nil {
		t.quota.add(previous, -1)
		delete(t.collectors, name)
	}
	if next != nil {
		t.collectors[name] = next
		t.quota.add(next, 1)
	}
}

func (t *Tracker) refreshView(current *table) {
	t.mutex.Lock()
	collectors, now := slices.Collect(maps.Values(current.collectors)), t.scheduler.Now()
	t.mutex.Unlock()
	next := buildView(collectors, now, now.Sub(current.loadedAt) < firstReportTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current.view == nil || !now.Before(current.view.builtAt) {
		current.view = next
	}
}

// saveRecords writes the outdated records. It is the only writer, so a deletion follows the writes of its record.
func (t *Tracker) saveRecords(ctx context.Context, current *table) {
	t.mutex.Lock()
	names := slices.Sorted(maps.Keys(current.unsaved))
	t.mutex.Unlock()
	for _, name := range names {
		t.mutex.Lock()
		saved := current.collectors[name]
		t.mutex.Unlock()
		var content []byte
		if saved != nil {
			var record pb.CollectorRecord
			for _, device := range saved.report.Devices {
				record.DeviceNames = append(record.DeviceNames, device.Name)
			}
			if t.configStore.Snapshot().Permits(cluster.FormatVersion6) {
				record.Actor = saved.actor
			}
			content = pb.Marshal(&record)
		}
		err := t.configStore.WriteCollector(ctx, name, content)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot save the record of a collector", "collector", name, "error", err)
			t.scheduler.Sleep(ctx, configStoreTimeout)
		}
		t.mutex.Lock()
		if err == nil && haveSameDevices(saved, current.collectors[name]) {
			delete(current.unsaved, name)
		}
		t.mutex.Unlock()
		if !t.scheduler.Sleep(ctx, recordWriteDelay+time.Duration(len(content))*byteWriteDelay) {
			return
		}
	}
}

// haveSameDevices accepts nil.
func haveSameDevices(a, b *collector) bool {
	if a == nil || b == nil {
		return a == b
	}
	return slices.EqualFunc(a.report.Devices, b.report.Devices, func(a, b *pb.DeviceReport) bool { return a.Name == b.Name })
}

// ReportDevices replaces the report of a collector.
func (t *Tracker) ReportDevices(ctx context.Context, request *pb.ReportDevicesRequest) (*pb.ReportDevicesResponse, error) {
	if err := cmp.Or(validateReport(request), requireAccess(ctx, request)); err != nil {
		return nil, err
	}
	name, next := request.Collector, newCollector(request, security.GetCaller(ctx).Actor, t.scheduler.Now())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, err := t.getTable()
	if err != nil {
		return nil, err
	}
	previous := current.collectors[name]
	if previous != nil && (requireAccess(ctx, previous.report) != nil || previous.isRunning(next.reportedAt) && previous.report.StartTime > request.StartTime) {
		return nil, series.Errorf(series.CodeInvalid, "another collector has the name %q: pass a different --name", name)
	}
	current.replaceCollector(name, next)
	// A collector that has been admitted stays, although later ones lower the share of its actor.
	if err := current.quota.checkShare(next.actor); err != nil && (previous == nil || next.usage.exceeds(previous.usage)) {
		current.replaceCollector(name, previous)
		return nil, err
	}
	if !haveSameDevices(previous, next) || (previous.actor == "" && next.actor != "" && t.configStore.Snapshot().Permits(cluster.FormatVersion6)) {
		current.unsaved[name] = true
	}
	return &pb.ReportDevicesResponse{}, nil
}

// ForgetCollector removes a collector that is down, and returns once the config store has no record of it.
func (t *Tracker) ForgetCollector(ctx context.Context, request *pb.ForgetCollectorRequest) (*pb.ForgetCollectorResponse, error) {
	current, err := t.removeCollector(request.Collector)
	if err != nil {
		return nil, err
	}
	t.refreshView(current)
	ctx, cancel := t.scheduler.WithTimeout(ctx, configStoreTimeout)
	defer cancel()
	for t.scheduler.Sleep(ctx, recordWriteDelay) {
		t.mutex.Lock()
		isSaved := !current.unsaved[request.Collector]
		t.mutex.Unlock()
		if isSaved {
			return &pb.ForgetCollectorResponse{}, nil
		}
	}
	return nil, series.Errorf(series.CodeUnavailable, "the config store has not deleted the collector %q within %v", request.Collector, configStoreTimeout)
}

func (t *Tracker) removeCollector(name string) (*table, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, err := t.getTable()
	if err != nil {
		return nil, err
	}
	switch removed := current.collectors[name]; {
	case removed == nil && !current.unsaved[name]:
		return nil, series.Errorf(series.CodeNotFound, "no collector is called %q; 'phasordb devices' lists them", name)
	case removed != nil && removed.isRunning(t.scheduler.Now()):
		return nil, series.Errorf(series.CodeInvalid, "the collector %q has reported in the last %v: stop it first", name, downTimeout)
	case removed != nil && removed.reportedAt.IsZero() && t.scheduler.Since(current.loadedAt) < firstReportTimeout:
		return nil, series.Errorf(series.CodeUnavailable, "this node still waits for the first report of the collector %q", name)
	}
	current.replaceCollector(name, nil)
	current.unsaved[name] = true
	return current, nil
}

func (t *Tracker) getView() (*view, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, err := t.getTable()
	if err != nil {
		return nil, err
	}
	return current.view, nil
}

// GetSummary returns nil unless this node is the owner and knows a collector. The result must not be modified.
func (t *Tracker) GetSummary() *pb.DeviceSummary {
	if current, err := t.getView(); err == nil {
		return current.summary
	}
	return nil
}

// ListDevices returns the selected devices that the caller may read.
func (t *Tracker) ListDevices(ctx context.Context, request *pb.ListDevicesRequest) (*pb.ListDevicesResponse, error) {
	for _, state := range request.States {
		if err := validateState(state); err != nil {
			return nil, err
		}
	}
	current, err := t.getView()
	if err != nil || current.summary.GetAwaitsReports() {
		return &pb.ListDevicesResponse{}, err
	}
	response := new(pb.ListDevicesResponse)
	return response, admission.RunInClass(ctx, admission.Bulk, func(ctx context.Context) (err error) {
		response.Json, err = current.encodeList(request, newAccessCheck(ctx))
		return err
	})
}
