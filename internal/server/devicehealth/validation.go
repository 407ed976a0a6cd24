package devicehealth

import (
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// newAccessCheck returns a function that reports whether the caller's token covers all streams of a device.
func newAccessCheck(ctx context.Context) func(deviceName string) bool {
	prefixes := security.GetCaller(ctx).Prefixes
	return func(deviceName string) bool { return len(prefixes) == 0 || prefixes.Contains(deviceName+"/") }
}

func requireAccess(ctx context.Context, report *pb.ReportDevicesRequest) error {
	mayAccess := newAccessCheck(ctx)
	for _, device := range report.Devices {
		if !mayAccess(device.Name) {
			return series.Errorf(series.CodeForbidden, "the device %q is outside the prefixes of the token", device.Name)
		}
	}
	return nil
}

func validateState(state string) error {
	if !slices.Contains(deviceStates, series.DeviceState(state)) {
		return series.Errorf(series.CodeInvalid, "state is %.40q, expected one of %q", state, deviceStates)
	}
	return nil
}

func validateReport(report *pb.ReportDevicesRequest) error {
	if err := series.ValidateCollectorName(report.Collector); err != nil {
		return err
	}
	if len(report.Devices) == 0 {
		return series.Errorf(series.CodeInvalid, "the report has no device")
	}
	previousName := ""
	for index, device := range report.Devices {
		if err := validateDevice(device, previousName); err != nil {
			return series.AsError(err).WithPrefix("devices[%d]", index)
		}
		previousName = device.Name
	}
	return nil
}

func validateDevice(device *pb.DeviceReport, previousName string) error {
	isFraction := func(value float64) bool { return value >= 0 && value <= 1 }
	switch {
	case device.Name <= previousName || len(device.Name) > series.MaxDeviceNameBytes || strings.ContainsFunc(device.Name, unicode.IsControl):
		return series.Errorf(series.CodeInvalid, "name is %.300q, expected 1 to %d bytes without control characters, after the previous name %q",
			device.Name, series.MaxDeviceNameBytes, previousName)
	case len(device.Detail) > series.MaxDeviceDetailBytes || strings.ContainsFunc(device.Detail, unicode.IsControl):
		return series.Errorf(series.CodeInvalid, "detail is %.300q, expected up to %d bytes without control characters", device.Detail, series.MaxDeviceDetailBytes)
	case !isFraction(device.MissingFraction) || !isFraction(device.FlaggedFraction):
		return series.Errorf(series.CodeInvalid, "missing_fraction=%v and flagged_fraction=%v, expected 0 to 1", device.MissingFraction, device.FlaggedFraction)
	}
	return validateState(device.State)
}
