// Package pb contains the code generated from proto/, and conversions between
// its messages and the types of package series.
package pb

//go:generate bash ../../scripts/generate-protobuf
