// Package workload defines the files that describe a benchmark: the cluster,
// the writes, the queries and the faults. docs/internals/phasorbench.md specifies them.
package workload

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/internal/dev/synth"
)

// Workload is the content of a workload file.
type Workload struct {
	Name        string `json:"-"`
	Description string `json:"description"`
	// Duration is the least time for which the load runs. It continues until the last fault has ended.
	Duration Duration `json:"duration"`
	// MaxStall is the longest write stall that the run accepts.
	MaxStall Duration `json:"max_stall"`
	Cluster  Cluster  `json:"cluster"`
	Groups   []Group  `json:"groups"`
	// Devices, if not nil, send through collector processes beside the groups.
	Devices *Devices `json:"devices"`
	Queries Queries  `json:"queries"`
	Reads   *Reads   `json:"reads"`
	Victims []Victim `json:"victims"`
	// Faults run in order.
	Faults []Fault `json:"faults"`
	// RandomFaults are drawn one at a time after Faults, until Duration has passed.
	RandomFaults []Fault `json:"random_faults"`
	// Episodes, if not nil, takes the place of Faults and RandomFaults.
	Episodes *Episodes `json:"episodes"`
	// Calibration, if positive, is the time for which the closed-loop groups run
	// alone before the load, which measures the capacity of the cluster.
	Calibration Duration `json:"calibration"`
	// Capacity, if positive, replaces that measurement. It is in points per second.
	Capacity float64 `json:"capacity"`
	// Phases, if not empty, gives the closed-loop groups an open-loop schedule during the load.
	Phases []Phase `json:"phases"`
	// BackgroundDelay is the time after which the background groups and the exports start.
	BackgroundDelay Duration      `json:"background_delay"`
	Exports         Exports       `json:"exports"`
	Extracts        Extracts      `json:"extracts"`
	Subscriptions   Subscriptions `json:"subscriptions"`
	// ChangesSince, if positive, is the time of a snapshot. The changes since it are queried at the end of the load.
	ChangesSince Duration `json:"changes_since"`
	// ResourcePeriod, if positive, is the period of the report's resource timeline.
	ResourcePeriod Duration `json:"resource_period"`
}

// Phase is a time in which Load times the capacity is offered. The last phase continues until the load ends.
type Phase struct {
	Load     float64  `json:"load"`
	Duration Duration `json:"duration"`
}

// Exports is Concurrency closed loops, each of which downloads the latest Span of one stream after another.
type Exports struct {
	Concurrency int      `json:"concurrency"`
	Span        Duration `json:"span"`
}

// Extracts reads the latest Span of Streams evenly spaced streams of the first group in one call, once in each Period.
type Extracts struct {
	Period  Duration `json:"period"`
	Span    Duration `json:"span"`
	Streams int      `json:"streams"`
}

// Subscriptions is Count subscribers, each of which follows Streams evenly spaced streams, or all if that is 0.
type Subscriptions struct {
	Count   int `json:"count"`
	Streams int `json:"streams"`
	// HTTP selects server-sent events from a random node in place of the Go client.
	HTTP bool `json:"http"`
}

// HasBackground reports whether w has exports or a background group.
func (w Workload) HasBackground() bool {
	return w.Exports.Concurrency > 0 || slices.ContainsFunc(w.Groups, func(group Group) bool { return group.Background })
}

// Cluster describes the cluster that a run starts. A zero selects the default.
type Cluster struct {
	Nodes            int `json:"nodes"`
	Ranges           int `json:"ranges"`
	JournalGroups    int `json:"journal_groups"`
	JournalGroupSize int `json:"journal_group_size"`
	// NodesPerHost and Racks define the failure domains. See AssignLocations.
	NodesPerHost int `json:"nodes_per_host"`
	Racks        int `json:"racks"`
	// Sites is nil for one site.
	Sites *Sites `json:"sites"`
	// ServerCores confines the servers to that many cores, and the load to the others.
	ServerCores int `json:"server_cores"`
	// Retention, if positive, is the age at which the cluster deletes points. Older points need not be readable.
	Retention Duration `json:"retention"`
	// S3, if not nil, selects an S3 server behind a proxy in place of a directory.
	S3 *S3Profile `json:"s3"`
	// JournalQuota applies to each replica.
	JournalQuota    Size     `json:"journal_quota"`
	NodeArgs        []string `json:"node_args"`
	JournalArgs     []string `json:"journal_args"`
	CoordinatorArgs []string `json:"coordinator_args"`
}

// Interface is the API through which a group writes.
type Interface string

// The write interfaces.
const (
	InterfaceFrames Interface = "frames" // client.StreamSet.Write
	InterfaceRuns   Interface = "runs"   // client.Writer.Write
	InterfaceHTTP   Interface = "http"   // POST /v1/write
)

// Group is a set of streams with one rate and one batch shape, divided
// among its collectors. A batch is FramesPerCall frames of all streams of a collector.
type Group struct {
	Name       string `json:"name"`
	Streams    int    `json:"streams"`
	RateHz     int64  `json:"rate_hz"`
	Collectors int    `json:"collectors"`
	// SizeRatio is the ratio of the largest collector's streams to the smallest one's.
	SizeRatio    float64        `json:"size_ratio"`
	PlacementKey synth.KeyScope `json:"placement_key"`

	Kinds         []synth.Kind         `json:"kinds"`
	Values        synth.ValueModel     `json:"values"`
	Timestamps    synth.TimestampModel `json:"timestamps"`
	NaNFraction   float64              `json:"nan_fraction"`
	SequentialIDs bool                 `json:"sequential_ids"`

	Interface     Interface `json:"interface"`
	FramesPerCall int64     `json:"frames_per_call"`
	// StreamsPerCall, if positive, divides a batch into several calls.
	StreamsPerCall int `json:"streams_per_call"`
	// Speed is the ratio of the send rate to RateHz.
	Speed float64 `json:"speed"`
	// InFlight, if positive, selects a closed loop with that many unacknowledged batches for each collector.
	InFlight int `json:"in_flight"`
	// Background excludes the group from the latencies, the query mix and the choice of victims.
	Background bool `json:"background"`
	// Descending sends the batches from the newest to the oldest.
	Descending bool `json:"descending"`

	// The fractions of batches that are sent Delay late, sent again after Delay,
	// sent with other values and corrected after Delay, or never sent.
	LateFraction        float64   `json:"late_fraction"`
	ResentFraction      float64   `json:"resent_fraction"`
	OverwrittenFraction float64   `json:"overwritten_fraction"`
	DroppedFraction     float64   `json:"dropped_fraction"`
	Delay               Duration  `json:"delay"`
	ClockStep           ClockStep `json:"clock_step"`
}

// ClockStep makes the devices' clock jump by Size once in each Period. After a
// negative step, the repeated timestamps are written again with other values.
type ClockStep struct {
	Period Duration `json:"period"`
	Size   Duration `json:"size"`
}

// Fleet returns the devices of the group.
func (g Group) Fleet(prefix string, seed uint64) synth.Fleet {
	return synth.Fleet{
		Prefix: prefix + "/" + g.Name, KeyScope: g.PlacementKey,
		Seed: seed, RateHz: g.RateHz, Values: g.Values, Kinds: g.Kinds, NaNFraction: g.NaNFraction,
	}
}

// CountFrames returns the number of frames in duration.
func (g Group) CountFrames(duration Duration) int64 {
	return int64(time.Duration(duration).Seconds() * float64(g.RateHz))
}

// Queries is an open-loop query load.
type Queries struct {
	PerSecond float64 `json:"per_second"`
	// ZipfExponent, which exceeds 1, skews the choice of streams. 0 is uniform.
	ZipfExponent float64 `json:"zipf_exponent"`
	Mix          []Query `json:"mix"`
	// VictimMix is the mix of the additional queries of the victims' streams. The default reads the last second.
	VictimMix []Query `json:"victim_mix"`
}

// Query reads the latest Span of a stream: raw, or in windows if Width is positive.
type Query struct {
	Weight float64  `json:"weight"`
	Span   Duration `json:"span"`
	Width  Duration `json:"width"`
}

// Victim names nodes that faults can target. Before the load starts, each
// Victim in turn takes the Count busiest remaining nodes.
type Victim struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Hosts, if positive, selects that many hosts. Count then applies to each, and defaults to all of its nodes.
	Hosts int `json:"hosts"`
	// InLeaderRack takes the hosts from the rack of the etcd leader, and adds that rack's journal replicas.
	InLeaderRack bool `json:"in_leader_rack"`
	// AllRemaining selects every node that no earlier victim has taken.
	AllRemaining bool `json:"all_remaining"`
	// Preload is the history of their streams that the nodes receive after a flush.
	Preload Duration `json:"preload"`
	// PreloadJournalBytes, if positive, ends the preload when the node's journal has this size.
	PreloadJournalBytes Size `json:"preload_journal_bytes"`
	// IsBackfill starts the load directly after the preload, before the replicas have rewritten its segments.
	IsBackfill bool `json:"backfill"`
}

// Duration is a time.Duration that is a string such as "1.5s" in JSON.
type Duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

func (d Duration) String() string { return time.Duration(d).String() }

// Size is a number of bytes that is a string such as "8GB" or "256MiB" in JSON.
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	parsed, err := humanize.ParseBytes(string(text))
	*s = Size(parsed)
	return err
}
