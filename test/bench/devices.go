package bench

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/devices"
	"github.com/phasordb/phasordb/test/bench/load"
)

// DeviceReport describes the simulated devices and their collectors.
type DeviceReport struct {
	DevicePoints       int64   `json:"device_points"`
	ConflictingFrames  int64   `json:"conflicting_frames"`
	CollectorCores     float64 `json:"collector_cores"`
	FrameAgeP50Ms      float64 `json:"frame_age_p50_ms"`
	FrameAgeP99Ms      float64 `json:"frame_age_p99_ms"`
	MaxFrameAgeMs      float64 `json:"max_frame_age_ms"`
	MaxDeviceSendLagMs float64 `json:"max_device_send_lag_ms"`
}

// startDevices does nothing if the workload has no devices.
func (r *run) startDevices(ctx context.Context, prefix string) (err error) {
	if r.workload.Devices == nil {
		return nil
	}
	if r.local == nil {
		return errors.New("a workload with devices needs a cluster that the run starts")
	}
	flags := []string{"--url", r.url}
	if credentials := r.local.Credentials(); r.options.Secure {
		flags = append(flags, "--token-file", credentials.AdminTokenFile, "--tls-ca", filepath.Join(filepath.Dir(credentials.AdminTokenFile), "ca.crt"))
	}
	slog.Info("starting the devices and their collectors")
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	r.fleet, err = devices.Start(ctx, *r.workload.Devices, r.client, devices.Options{
		Binary: r.options.Binary, ConnectionFlags: flags, Prefix: prefix, Seed: r.options.Seed,
		Directory: r.options.DataDirectory, LogDirectory: filepath.Join(r.options.DataDirectory, localcluster.LogDirectoryName),
		GetGauges: func(ctx context.Context, url string) map[string]int64 {
			return r.monitor.GetGauges(ctx, localcluster.Process{HTTPURL: url})
		},
	})
	return err
}

// runDevices returns when the collectors have delivered the frames that were sent until stop was closed.
func (r *run) runDevices(ctx context.Context, stop <-chan struct{}) error {
	if r.fleet == nil {
		return nil
	}
	err := r.fleet.Run(ctx, stop)
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	return errors.Join(err, r.fleet.Stop(ctx))
}

// reportDevices adds the points and the findings of the devices to results.
func (r *run) reportDevices(results *load.Results) {
	observed := r.fleet.Results()
	results.Add(observed.Findings)
	results.LivePoints += observed.RunPoints
	results.SetupPoints += observed.StoredPoints - observed.RunPoints
	r.report.StreamCount += r.fleet.CountStreams()
	var ages distribution
	for _, age := range observed.FrameAges {
		ages = append(ages, float32(toMilliseconds(age)))
	}
	slices.Sort(ages)
	r.report.DeviceReport = &DeviceReport{
		DevicePoints: observed.StoredPoints, ConflictingFrames: observed.ConflictingFrames, CollectorCores: observed.CollectorCores,
		FrameAgeP50Ms: ages.getQuantile(0.5), FrameAgeP99Ms: ages.getQuantile(0.99), MaxFrameAgeMs: ages.getQuantile(1),
		MaxDeviceSendLagMs: toMilliseconds(observed.MaxSendLag),
	}
}
