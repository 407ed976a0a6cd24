//go:build !linux

package server

// Only Linux needs a reservation of file descriptors.
func reserveDescriptors() {}
