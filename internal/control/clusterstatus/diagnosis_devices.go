package clusterstatus

import (
	"fmt"
	"strings"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// getDeviceSummary returns nil if the cluster knows no collector, or the owner of range 0 has not answered.
func (o *observation) getDeviceSummary() *pb.DeviceSummary {
	if len(o.state.Ranges) == 0 {
		return nil
	}
	return o.nodes[o.state.Ranges[0].Owner].GetDevices()
}

func (o *observation) countDevices() *series.DeviceCounts {
	summary := o.getDeviceSummary()
	if summary == nil || summary.AwaitsReports {
		return nil
	}
	countIn := func(groups map[string]*pb.DeviceSummary_Group, state series.DeviceState) int {
		return int(groups[string(state)].GetCount())
	}
	downCount := countIn(summary.Collectors, series.CollectorDown)
	return &series.DeviceCounts{
		OK: countIn(summary.Devices, series.DeviceOK), Invalid: countIn(summary.Devices, series.DeviceInvalid),
		Silent: countIn(summary.Devices, series.DeviceSilent), NeverConnected: countIn(summary.Devices, series.DeviceNeverConnected),
		CollectorCount: countIn(summary.Collectors, series.DeviceOK) + downCount, DownCollectorCount: downCount,
	}
}

func (o *observation) diagnoseDevices(problems *problemList) {
	summary := o.getDeviceSummary()
	if summary.GetAwaitsReports() {
		problems.add(warning, "devices_unknown", "None. It ends within 5 s.", "the owner of range 0 has changed, and waits for the reports of the collectors")
	}
	if group := summary.GetCollectors()[string(series.CollectorDown)]; group != nil {
		problems.add(warning, "collectors_down", "Start the collector, or check its connection to the cluster. If it is retired, run `phasordb devices --forget NAME`.",
			"%d collectors do not report: %s", group.Count, formatNames(group))
	}
	for _, kind := range []struct {
		state       series.DeviceState
		description string
	}{
		{series.DeviceInvalid, "send no usable data"}, {series.DeviceSilent, "are silent"}, {series.DeviceNeverConnected, "have never sent data"},
	} {
		if group := summary.GetDevices()[string(kind.state)]; group != nil {
			problems.add(warning, "devices_"+string(kind.state), "`phasordb devices` prints the causes. Remove a retired device from its device files, and send SIGHUP.",
				"%d devices %s: %s", group.Count, kind.description, formatNames(group))
		}
	}
}

func formatNames(group *pb.DeviceSummary_Group) string {
	text := strings.Join(group.FirstNames, ", ")
	if otherCount := int(group.Count) - len(group.FirstNames); otherCount > 0 {
		text += fmt.Sprintf(" and %d more", otherCount)
	}
	return text
}
