package devicehealth

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// summaryNameCount is the number of examples in a pb.DeviceSummary_Group.
const summaryNameCount = 3

var deviceStates = series.ListDeviceStates()

// view combines the reports at one time.
type view struct {
	builtAt time.Time
	// collectors is sorted by name.
	collectors []*collector
	summary    *pb.DeviceSummary // It is nil without collectors.
}

// buildView takes ownership of collectors. If mayAwaitReports is set, one that has not reported to this node is not yet down.
func buildView(collectors []*collector, now time.Time, mayAwaitReports bool) *view {
	slices.SortFunc(collectors, func(a, b *collector) int { return cmp.Compare(a.report.Collector, b.report.Collector) })
	v := &view{builtAt: now, collectors: collectors}
	switch {
	case mayAwaitReports && slices.ContainsFunc(collectors, func(c *collector) bool { return c.reportedAt.IsZero() }):
		v.summary = &pb.DeviceSummary{AwaitsReports: true}
	case len(collectors) > 0:
		v.summary = v.buildSummary()
	}
	return v
}

func (v *view) getCollectorState(c *collector) series.DeviceState {
	if c.isRunning(v.builtAt) {
		return series.DeviceOK
	}
	return series.CollectorDown
}

// observation is the entry of a device in the report of one collector.
type observation struct {
	report        *pb.DeviceReport
	collectorDown bool
}

func (o observation) getState() series.DeviceState {
	if o.collectorDown {
		return series.DeviceSilent
	}
	return series.DeviceState(o.report.State)
}

// isBetterThan prefers a running collector, then the better state, fewer missing frames, and the later frame.
func (o observation) isBetterThan(other observation) bool {
	if o.collectorDown != other.collectorDown {
		return other.collectorDown
	}
	return cmp.Or(cmp.Compare(slices.Index(deviceStates, o.getState()), slices.Index(deviceStates, other.getState())),
		cmp.Compare(o.report.MissingFraction, other.report.MissingFraction), cmp.Compare(other.report.GetLastFrame(), o.report.GetLastFrame())) < 0
}

// selectObservations returns the best observation of each device for which isSelected is true.
func (v *view) selectObservations(isSelected func(name string) bool) map[string]observation {
	best := map[string]observation{}
	for _, c := range v.collectors {
		isDown := !c.isRunning(v.builtAt)
		for _, device := range c.report.Devices {
			next := observation{device, isDown}
			if previous, exists := best[device.Name]; exists && next.isBetterThan(previous) || !exists && isSelected(device.Name) {
				best[device.Name] = next
			}
		}
	}
	return best
}

func (v *view) buildSummary() *pb.DeviceSummary {
	summary := &pb.DeviceSummary{Devices: map[string]*pb.DeviceSummary_Group{}, Collectors: map[string]*pb.DeviceSummary_Group{}}
	for _, c := range v.collectors {
		addToGroup(summary.Collectors, v.getCollectorState(c), c.report.Collector)
	}
	for name, best := range v.selectObservations(func(string) bool { return true }) {
		addToGroup(summary.Devices, best.getState(), name)
	}
	return summary
}

func addToGroup(groups map[string]*pb.DeviceSummary_Group, state series.DeviceState, name string) {
	group := groups[string(state)]
	if group == nil {
		group = new(pb.DeviceSummary_Group)
		groups[string(state)] = group
	}
	group.Count++
	if index, _ := slices.BinarySearch(group.FirstNames, name); index < summaryNameCount {
		group.FirstNames = slices.Insert(group.FirstNames, index, name)[:min(int(group.Count), summaryNameCount)]
	}
}

// encodeList returns a series.DeviceList. It omits the devices for which mayAccess is false, and the collectors that have no others.
func (v *view) encodeList(request *pb.ListDevicesRequest, mayAccess func(deviceName string) bool) ([]byte, error) {
	best := v.selectObservations(func(name string) bool { return strings.HasPrefix(name, request.Prefix) && mayAccess(name) })
	var list series.DeviceList
	collectorsByDevice := map[string][]series.DeviceCollector{}
	for _, c := range v.collectors {
		status := series.CollectorStatus{Name: c.report.Collector, State: v.getCollectorState(c), SpoolBytes: c.report.SpoolBytes}
		if !c.reportedAt.IsZero() {
			status.LastReport = new(c.reportedAt.UnixNano())
		}
		for _, device := range c.report.Devices {
			if _, isSelected := best[device.Name]; isSelected {
				entry := series.DeviceCollector{Name: status.Name, State: series.CollectorDown}
				if status.DeviceCount++; status.State == series.DeviceOK {
					entry.State = series.DeviceState(device.State)
				}
				collectorsByDevice[device.Name] = append(collectorsByDevice[device.Name], entry)
			}
		}
		if status.DeviceCount > 0 {
			list.Collectors = append(list.Collectors, status)
		}
	}
	for name, observed := range best {
		if len(request.States) == 0 || slices.Contains(request.States, string(observed.getState())) {
			list.Devices = append(list.Devices, series.DeviceStatus{DeviceHealth: observed.describe(), Collectors: collectorsByDevice[name]})
		}
	}
	slices.SortFunc(list.Devices, func(a, b series.DeviceStatus) int { return cmp.Compare(a.Name, b.Name) })
	return json.Marshal(list)
}

func (o observation) describe() series.DeviceHealth {
	health := series.DeviceHealth{Name: o.report.Name, State: o.getState(), LastFrame: o.report.LastFrame, Detail: "all of its collectors are down"}
	if !o.collectorDown {
		health.Latency, health.Detail = o.report.Latency, o.report.Detail
		health.MissingFraction, health.FlaggedFraction = o.report.MissingFraction, o.report.FlaggedFraction
	}
	// A collector counts missing frames only when a later one arrives, and keeps the latency of the last.
	if health.State == series.DeviceSilent || health.State == series.DeviceNeverConnected {
		health.Latency, health.MissingFraction = nil, 1
	}
	return health
}
