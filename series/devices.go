package series

import "time"

const (
	// DeviceReportInterval separates the reports of a collector. It is down after three intervals without one.
	DeviceReportInterval = 2 * time.Second
	// MaxDeviceNameBytes leaves room for the names of stations and channels. It also limits the name of a collector.
	MaxDeviceNameBytes = 256
	// MaxDeviceDetailBytes limits DeviceHealth.Detail.
	MaxDeviceDetailBytes = 200
)

// DeviceState is the state of a device or a collector.
type DeviceState string

// The states. A collector is DeviceOK or CollectorDown.
const (
	// DeviceOK has sent a usable sample in the last 5 s.
	DeviceOK DeviceState = "ok"
	// DeviceInvalid sends only samples with a bad status word, frames that cannot be decoded, or corrupt bytes.
	DeviceInvalid DeviceState = "invalid"
	// DeviceSilent has stopped sending, or all of its collectors are down.
	DeviceSilent DeviceState = "silent"
	// DeviceNeverConnected has sent no data frame since its collectors began to receive it.
	DeviceNeverConnected DeviceState = "never_connected"
	// CollectorDown does not report to the cluster.
	CollectorDown DeviceState = "down"
)

// ListDeviceStates returns the states of a device. With several collectors, it has the first that one of them reports.
func ListDeviceStates() []DeviceState {
	return []DeviceState{DeviceOK, DeviceInvalid, DeviceSilent, DeviceNeverConnected}
}

// DeviceHealth is one collector's observation of a device.
type DeviceHealth struct {
	// Name is the prefix of the device's streams.
	Name  string      `json:"name"`
	State DeviceState `json:"state"`
	// LastFrame is the arrival time of the last data frame, and Latency that time minus
	// the timestamp of the last decoded one, in nanoseconds. Each is nil if it is unknown.
	LastFrame *int64 `json:"last_frame"`
	Latency   *int64 `json:"latency"`
	// MissingFraction is the share of the frames that the timestamps have skipped in the last 10 s.
	// FlaggedFraction is the share of the status words that were bad.
	MissingFraction float64 `json:"missing_fraction"`
	FlaggedFraction float64 `json:"flagged_fraction"`
	// Detail explains a State other than DeviceOK.
	Detail string `json:"detail"`
}

// CollectorReport is the state of all devices of one collector.
type CollectorReport struct {
	Name string
	// StartTime is that of the process, in Unix nanoseconds.
	StartTime  int64
	SpoolBytes int64
	Devices    []DeviceHealth
}

// ValidateCollectorName returns an error with CodeInvalid if name cannot be that of a collector.
func ValidateCollectorName(name string) error {
	if name == "" {
		return Errorf(CodeInvalid, "the name of the collector is missing")
	}
	return validateText("collector name", name, MaxDeviceNameBytes)
}

// DeviceFilter selects devices. The zero value selects all.
type DeviceFilter struct {
	Prefix string
	States []DeviceState
}

// DeviceList is the document of GET /v1/devices. Both lists are sorted by name.
type DeviceList struct {
	Devices []DeviceStatus `json:"devices"`
	// Collectors has those with a device that matches DeviceFilter.Prefix.
	Collectors []CollectorStatus `json:"collectors"`
}

// DeviceStatus has the best observation of a device's collectors.
type DeviceStatus struct {
	DeviceHealth
	Collectors []DeviceCollector `json:"collectors"`
}

// DeviceCollector has the state of a device at one collector, or CollectorDown.
type DeviceCollector struct {
	Name  string      `json:"name"`
	State DeviceState `json:"state"`
}

// CollectorStatus describes a collector.
type CollectorStatus struct {
	Name  string      `json:"name"`
	State DeviceState `json:"state"`
	// LastReport is in Unix nanoseconds. It is nil if a former owner of range 0 received that report.
	LastReport  *int64 `json:"last_report"`
	DeviceCount int    `json:"device_count"`
	// SpoolBytes is the size of the files with frames that the cluster has not acknowledged.
	SpoolBytes int64 `json:"spool_bytes"`
}

// DeviceCounts counts the devices by state, and the collectors.
type DeviceCounts struct {
	OK                 int `json:"ok"`
	Invalid            int `json:"invalid"`
	Silent             int `json:"silent"`
	NeverConnected     int `json:"never_connected"`
	CollectorCount     int `json:"collector_count"`
	DownCollectorCount int `json:"down_collector_count"`
}
