"""Scoring with an exported model: single records, calibrated probabilities and ONNX."""
